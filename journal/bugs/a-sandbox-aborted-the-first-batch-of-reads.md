# A sandbox could abort the first batch of reads

**Found by** an independent model tester of the core, as a lead.

**How it showed.** A filter that allows `io_uring_setup` and refuses `io_uring_enter` ended the process at its first batch of reads. So did one
that refuses only `io_getevents`.

**Cause.** An interface counted as usable once it had been set up. A wait that fails later cannot be given up, since the kernel owns the buffers.

**Fix.** A new queue first waits for nothing. If that fails, the next interface is tried.

**Test.** `Sandboxed.AnInterfaceThatCanBeSetUpButNotUsedIsPassedOver`.

**Cost.** One system call for each new queue.
