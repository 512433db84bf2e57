# A queue of whole blocks was never refused

**Found by** an independent model tester of the client port.

**How it showed.** 450 whole blocks were sent at once. A payment that came 5 s later waited out its deadline, and ended
in doubt.

**Cause.** A backlog was judged only by what had been offered to the stub, and whole blocks are offered one at a time.
Each also read every version made since it came.

**Fix.** Time spent waiting to be offered counts too. Versions that are known to be other requests' are not read.

**Test.** `Lookups.AQueueOfWholeBlocksCountsAsABacklog`.
