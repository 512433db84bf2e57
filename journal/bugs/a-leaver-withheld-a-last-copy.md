# A member was removed with a last copy that it did not offer

**Found by** an independent model tester of the operator's tools.

**How it showed.** No `--last-copy` was needed to remove the only keeper while its archive was unimported or away, or its cold volume was away. `cluster remove` asked nothing about a follower.

**Cause.** The check counted only what others may rely on the leaver for.

**Fix.** A node says by `history_withheld` that it may hold more, and all its gaps are then at stake. A follower gets the same check. So one that is stopped or hung needs `--last-copy` if all the others have pruned, as a validator does.

**Tests.** `test_a_follower_with_the_last_copy_stays` and the next, which checks only the node's word. Both were written after the fix.
