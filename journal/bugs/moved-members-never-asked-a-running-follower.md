# Moved members never asked a running follower

**Found by** an independent model tester of networks.

**How it showed.** The validators and stubs all moved while stopped. A follower kept its address and started a little after them, and they never found each other.

**Cause.** A follower was asked for cards only while its link failed.

**Fix.** While any link fails, each round also asks one follower whose link does not.

**Test.** `test_members_that_all_moved_find_each_other_through_a_follower`.
