# A stub with a thin link took its own probes for a late link

**How it showed.** After healers' messages shifted the simulation's timing, a stub that had given way took the term back just before the standby finished the same large block.

**Cause.** While its blocks drained for a minute, the stub repeated its probe five times a second. The probe that was to show the link without blocks
queued behind such repeats, so the stub judged its link late and not thin, and again reported a short time.

**Fix.** It does not judge by a probe that took under half as long as the one before, since the queue is still clearing.

**Test.** `NarrowUplinks.TheStandbyGetsOneTryAndFinishesIt`, at 60 s.
