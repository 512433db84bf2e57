# A healer waits for voters that it cannot see

**Found by** the simulation, before any release had it.

**How it shows.** After a change of validators, one of four stayed unhealed for 3 s while the rest committed. The stub refused the next change.

**Cause.** Certificates told it that the ledger went on without it, so it held its second question back for those that could vote, and waited for the absent. But its first answers were from before anyone had healed, so nobody seemed to vote and everyone seemed absent.

**Fix.** Certificates also prove a quorum of voters. If that leaves nobody to wait for, and it knows no voter by name, it asks everyone.

**Test.** `Members.AllFoundersAreReplacedInTurnUnderLoad`.
