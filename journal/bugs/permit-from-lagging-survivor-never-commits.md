# Permits from a lagging survivor never led to a commit

**Found by.** An independent model tester of the operator's tools.

**How it showed.** The only survivor had stopped partway through a catch-up, so its marker held the
certificate of version 900, which nobody had. Permits for its version were given, and every validator waited
for 900.

**Cause.** The command did not look at the certificate.

**Fix.** A later version in any certificate denies the permit. The message says to restore that version, to
start its holder, or to go back.

**Test.** `test_a_survivor_that_was_catching_up_gives_no_permit` in `tests/e2e/test_permits.py`.

**What remains.** The ledger cannot go on from a version that has no certificate of its own, since nodes
serve, sync and back up only from such versions. Certifying it anew would need a second marker for one
version. Going on without doing so is no smaller a change: the blank validators could check what they copy only against the later
certificate, which the permit would have to void. Neither was tried. The denial loses nothing.
