# A returning follower served a history that was given up

**Found by.** An independent model tester of the operator's tools.

**How it showed.** The network went on by permits from 20 to 35. A follower came back with the old version
120, served it to fresh reads with valid proofs, and `backup create` saved it.

**Cause.** A node that was ahead of the quorum compared nothing.

**Fix.** Every answer and bulletin carries the network's [fence](../decisions/fences.md), which voids the follower's commit
point, so it halts before it serves or shares anything more. Where there is no fence, as after old images, a
node that is ahead is sent the quorum's certificate, and does not serve until it has compared that with the
header in its stores.

**Test.** `test_a_returning_follower_is_neither_read_nor_backed_up` in `tests/e2e/test_given_up_history.py`.
`Fence.AFollowerThatIsFarAheadOnAnotherHistoryNeverServes` in the simulation.

**Cost.** A node that has pruned that header waits for the stub's next bulletin.
