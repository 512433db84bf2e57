# A contradicted node counts as a holder

**Found by** an independent model tester of operators' tools.

**How it shows.** After going back, `status` counts a follower that halted with the given-up history as holding versions that no member has.

**Cause.** `CountHolders` counts halted members, and a member does not tell its peers why it halted.

**Still open.** No fix has been tried. Leaving out every halted member would hide true copies.

**Test.** `tests/e2e/test_contradicted_holders.py` is expected to fail.
