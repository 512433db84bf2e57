# With one node a machine, permits brought a given-up history back

**Found by.** An independent model tester of the changes to permits and fences.

**How it showed.** The network went back from 15 to 3 without one validator, and on to 8. The other validators lost their
disks, and a follower held 8. `permit` asked for 15, or a permit for 8 was raised to it. Versions 4 to 8 were lost.

**Cause.** The command read fences only from files on its own machine, and a status did not say which history a version was of.

**Fix.** A status gives the node's fence and its commit point's certificate on request. The command takes a validator's fence.
A follower may be anyone's, so of its answer only the checked certificate counts.

The fence that a certificate stands for now begins below its version. Before, a given-up history of exactly the same length was
not void, and could be copied instead.

A rule in the healer alone was rejected. It would hear the follower only by luck, and the command would still ask for 15.

**Test.** `test_a_history_that_was_given_up_on_another_host_does_not_return` in `tests/e2e/test_permits.py`, and `RevivalModel`.

**Cost.** If two eras certified the same last version and no fence survives, a sound node with the earlier certificate halts, and
needs a resync. A node that `--without` names is not consulted, so it protects nothing.
