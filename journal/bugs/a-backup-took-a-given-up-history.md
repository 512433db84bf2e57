# A backup took a history that was given up

**Found by** an independent model tester of the core.

**How it showed.** The validators went back to version 10 without a follower that held version 30. `backup create` saved the
follower's version 30 and exited 0, without the payments that had been acknowledged since. That directory then refused the ledger.

**Cause.** The command kept only the number of its fresh read, and took the highest certified offer at or above it.

**Fix.** It saves exactly the version that certified the fresh read. Every source is proved against that header.

| Option that lost | Why |
|---|---|
| Take offers only from serving nodes | A follower that is cut off still says that it serves |
| Take the highest offer that contains the fresh header | Until the first new commit, the old history contains it too |

**Tests.** `test_a_follower_that_waits_with_later_versions_is_not_backed_up` and
`test_a_follower_that_is_cut_off_from_going_back_is_not_backed_up`.

**Cost.** A backup leaves out what commits in the moment between its fresh read and its first question to the nodes.
