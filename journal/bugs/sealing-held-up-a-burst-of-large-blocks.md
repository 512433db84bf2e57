# Sealing held up a burst of large blocks

**How it showed.** The test in which four nodes each offer 64 MiB timed out in two runs of CI. After the first we blamed the machine's load, which was wrong.
Side by side under the same load, the build from before sealing took 18 and 19 s, and this one 30 and 32. A profile showed the sealer at work in a test of half a minute.

**Cause.** One such block is over a sixteenth of the memory, which starts a sealing at once. The sealer borrows memory for a large version, and the next block waited for that loan, against H4.

**Fix.** The sealer borrows only for versions that it saw committed a whole interval ago. One wait covers all the versions that there were then, so it still keeps up.
Waiting for a lull in commits would never seal a large version on a ledger that is always busy.

**What is left.** Blocks near the limit that go on for over an interval still take turns with the sealer, since both do not fit. Only sealing a version in parts would end that.
The wait can reach three intervals, holds back later versions too, and begins again at a restart.

**A failed attempt.** The sealer was made to borrow nothing while commits are busy, and the expected failure passed. We then simulated its pace and its brake under a block of 64 MiB each second.
It borrowed nothing in 30 minutes, the logs reached 112 GiB, and commits were never slowed, since a sealer that frees nothing counts as stuck. With an exception for a sealer that is losing ground, it borrowed after 60 s, exactly as it does now.
So no order of turns ends this and keeps the logs bounded, and the change was withdrawn.

**Test.** `BackgroundPace.ABurstOfLargeVersionsHasTheMemoryToItselfForOneInterval`. In three rounds side by side on a saturated machine, the test that found it took 18, 22 and 16 s before sealing,
timed out each time without the fix, and took 19, 22 and 19 s with it. In one more crowded round even the build from before sealing overran the call's 30 s, so that test
now runs among the quiet ones, with the same work and limits.
