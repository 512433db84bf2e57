# Too little memory, or no threads

**Found by** a model reader of the manual, who tried its exceptions on the program. Both are open, and the README lists them.

**A member with little memory passes its bound.** A node of 48 MiB reached 135 MiB for one legal batch of reads, and
one of 64 MiB reached 91 MiB under full load. A follower of 96 MiB reached 223 MiB on a block that its stub's 512 MiB allowed,
under a genesis with no `least_memory`. The limits on a reply and on a block do not shrink with a member's own memory,
and a block that is in the ledger must commit. Refusing to start such a member would end the overrun, but would stop
members that run today under light load, so it was not done.

An attempt had small members refuse replies of over 8 MiB. A node of 48 MiB, which rests at 35, still reached 64 for one 3 MiB write and the refused read, so it was undone.
For blocks no fix is possible short of halting the member, since it has no say in what is ordered.

**A process that is refused threads or memory aborts.** `Runtime::Spawn` has no way to fail, so after 30 s it ends
the process, and no caller catches a failed allocation. That is as safe as a kill, but the library promises to abort only on a
bug. A fix must give every start of a thread an error path, and was not tried.

**Tests.** `tests/e2e/test_too_little.py`. They are expected to fail.
