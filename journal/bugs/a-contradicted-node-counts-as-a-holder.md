# A contradicted node counts as a holder

**Found by** an independent model tester of operators' tools.

**How it showed.** After going back, `status` counts a follower that halted with the given-up history as holding versions that no member has.

**Cause.** `CountHolders` counts halted members, and a member does not tell its peers why it halted.

**Fix.** A member tells its peers that it is contradicted, and they count none of its versions. Other halted members still count, since their copies are true.

**Cost.** The versions that it shares with the ledger are left out too.

**Test.** `tests/e2e/test_contradicted_holders.py`.
