# A stub that was starved of processor time kept its term

**Found by** a model's [runs on shared hosts](../decisions/high-rates-and-bare-quorums.md).

**How it showed.** A host withheld 63% of its stub's time, which more than doubled the median wait for five minutes. In the simulation the p99 rose from 285 to 474 ms.

**Cause.** Stubs compared only their probes, which short pauses keep under the bar. A lower bar would depose a stub that is only busy.

**Fix.** A thread that does nothing else notes how late it wakes. A stub gives way if that is over 10 ms on average and five times its standby's, unless the standby's link costs more.
It then counts as slow for ten minutes, so two stubs under a quota do not trade the term.

**A hole.** At first the standby never sent its own figure, as an independent model tester saw by reading. `AStarvedStubStaysIfItsStandbyIsStarvedToo` has that case.

**Cost.** One thread, which wakes 30 times a second.

**Test.** `WideArea.AStarvedStubGivesWay`. Its pauses now stop the stub's threads as well as its packets. Its p99 missed on two seeds of six though the medians were equal. I put that down to single lost packets, and did not confirm it. The test before it has those seeds, and compares medians. A later change of the schedule made its own seed miss (375 ms against 289). With no loss it gave 288 against 286, so it now has none.

A model tester then ran the lossy case on 20 seeds. Its p99 missed on 5 with release 0.4.1 and on 2 with the changed code, and was over 350 ms in 3 and 2 of the runs with no starved stub. So a lost packet decides it.
That left the tail under loss unchecked, so the test before it now holds the best p99 of its three seeds to the same limit. A starved stub that keeps its term gave 498 ms or more on each of five seeds, against a limit of about 344.
