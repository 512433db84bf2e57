# A stub with a thin way in kept its term

**Found by** an independent model tester who checked a record of clients' requests. It came with [the wait for an inherited block](a-large-inherited-block-ended-every-term.md), and was in no release.

**How it showed.** A stub with a downlink of 4 Mbit/s inherited a block of 12 MiB. Commits stopped for about 70 s, beside a standby with a perfect link.
0.3.1 ended its term every 2 s, and the standby won one by luck after 16 to 65 s.

**Cause.** Any trickle kept the term. A probe waits behind the blocks that leave a stub, but its echo passes those that come in, so the stub did not look slow.

**Fix.** The time for which a term has lacked an inherited block, beyond its first 5 s, counts like a probe's. So the stub gives way by the usual rule, and each
later try is longer than the last. A stub keeps receiving its copy while it stands by. The wire is unchanged.

**Test.** `InheritedBlock.AStubThatIsSlowToReceiveOneGivesWayButNotForLong` in the simulation fails without it. `ACopyFromASlowHolderThatIsNeededOutlastsTheOtherStubsTry` and
`TwoStubsThatWaitForAnInheritedBlockSeldomTradeTheTerm` bound its cost. The tester's case now commits after 10 s, and after 11 s with seven validators.

**Cost.** A stub cannot tell its own thin link from its holders', so the standby may get a try for nothing, and fetch a copy of its own. With both
stubs' downlinks at 8 Mbit/s, the block took 42 s instead of 40. With every validator's uplink at that rate, it took 21 s instead of 14.
A stub that has no standby still waits 25 s if the first two holders that it asks are both slow.
