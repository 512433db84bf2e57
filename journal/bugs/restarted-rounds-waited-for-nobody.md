# Healing rounds that began again waited for nobody

**How it showed.** A model-labelled review read the healer, and then showed it in the simulation. Three validators were put back with their pins. Their second round took over 2 s,
and a dead process's seat then made them begin again. They went on from version 3, although a follower that had answered each of them held version 5.

**Cause.** New rounds dropped the answers of followers and late validators, but kept the end of the wait for them, which had passed.

**Fix.** The wait belongs to the rounds, and begins again with them. The answers are still weighed once in a start, so a follower cannot hold a start up for ever.

**Test.** `OldCopies.WaitForAFollowerAgainWhenTheRoundsBeginAgain`, which failed on all six seeds.
