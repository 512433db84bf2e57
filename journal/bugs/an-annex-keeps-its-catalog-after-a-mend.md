# An annex keeps its catalog after a mend

**Superseded:** [annexes have since been deleted](../decisions/archives-leave-the-engine.md).

**Found by** an independent model tester of recent fixes.

**How it shows.** A table that is set aside is made again, and `status` is clean, but reads of its shard fail as `corrupt` until a restart.

**Cause.** The [annex](../decisions/annexes.md) read the catalog once, and nothing opens it again.

**Fix.** Such history is now proved by [landmarks](../decisions/landmarks.md), and read by the node's own engine. That also has `status` count its holder, which it did not.

**Test.** `Landmarks.ATableThatIsMadeAgainIsServedAtOnce`.
