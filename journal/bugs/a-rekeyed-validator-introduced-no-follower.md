# A validator with new keys stopped introducing followers

**Found by** an independent model tester of changes of members.

**How it showed.** It listed a new follower and reloaded, and the follower stayed `starting`.

**Cause.** It looked itself up in the reloaded list by its number from the start. A validator that is not in the genesis is numbered after the followers, so that was another's entry, or past the end.

**Fix.** It finds its entry by its key.

**Test.** `test_a_validator_with_new_keys_introduces_a_new_follower`.

**Cost.** None.
