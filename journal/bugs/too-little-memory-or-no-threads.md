# Too little memory, or no threads

**Found by** a model reader of the manual, who tried its exceptions on the program. The README lists what is still open.

**A member with little memory passes its bound.** A node of 48 MiB reached 135 MiB for one legal batch of reads, and
one of 64 MiB reached 91 MiB under full load. A follower of 96 MiB reached 223 MiB on a block that its stub's 512 MiB allowed,
under a genesis with no `least_memory`. The limits on a reply and on a block do not shrink with a member's own memory,
and a block that is in the ledger must commit. Refusing to start such a member would end the overrun, but would stop
members that run today under light load, so it was not done.

An attempt had small members refuse replies of over 8 MiB. A node of 48 MiB, which rests at 35, still reached 64 for one 3 MiB write and the refused read, so it was undone.
For blocks no fix is possible short of halting the member, since it has no say in what is ordered.

**A process that was refused a thread aborted.** `Runtime::Spawn` had no way to fail, so after 30 s it ended the process. It now throws as `std::thread` does, which keeps its signature for hosts that implement it, and
`base/shortage.h` turns that into an error. Pools, the warmer and the cold volume do with fewer threads or none. Without the commit, checkpoint, sealing or upkeep thread the engine fails as `kOverloaded` until an `Abort`.
One shortage is waited for once, not once for each thread. A node has threads of its own that it cannot do without, and exits as `overloaded`.

**A program that embeds the engine aborts if it is refused memory.** The cache's regions, zstd and the checksums asserted that they had got their memory, so no host could have helped. They now call the new-handler, as all other allocations do.
Nodes and commands set one that waits 10 s, and then exits as `overloaded`. The library may not, since the handler is the whole process's.
An independent model tester saw `backup create` still die of a signal under some limits on its address space, of about 100 MiB. We first suspected gRPC and OpenSSL. All 16 core files of a sweep were in jemalloc, which follows a null pointer if a thread's first allocation finds no room for its cache.
That can befall any thread, gRPC's too, and a least limit would only move it. So under such a limit the program catches `SIGSEGV` and `SIGABRT`, and exits as `overloaded` if it cannot map 64 MiB. Otherwise the signal takes its course. The cost is that a real crash so near the limit leaves no core.

An attempt caught `std::bad_alloc` in the pools, on the engine's four kinds of thread and in `Prepare` and `Commit`, and latched `kOverloaded`. A throwaway test then failed every tenth allocation of a commit in turn.
With one refusal, 61 runs gave the error and recovered rightly, and 3 still aborted. With 50 refusals in a row, as in a real shortage, 2 gave the error, 51 threw at the host and 20 aborted, since making and latching an error allocates too.
It was withdrawn. Errors that need no memory would mend part of that. But the tree changes in place, so a reader or a checkpoint could meet a change that stopped halfway, where an abort is always safe.

**Tests.** `tests/e2e/test_too_little.py`, and `src/engine/refused_threads_test.cc`, which refuses the Nth thread for every N. Those of the open issues are expected to fail.

**Cost.** A node that is refused memory stands still for up to 10 s before its supervisor can restart it.
