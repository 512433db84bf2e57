# A removed validator could have a node read its stores back

**Found by** an independent model tester of the fixes to members' rights, by reading.

**How it showed.** At a node that lets anyone read, and that still [linked to the leaver](a-removed-validator-was-admitted-again.md), its key passed the check of `Admin.ReadBack`.

**Cause.** A leaver had lost a member's right to read, but still counted as a member.

**Fix.** It counts as a guest does: it has a link, and nothing else.

**Test.** `test_a_leaver_that_keeps_its_link_has_no_stores_read_back`.
