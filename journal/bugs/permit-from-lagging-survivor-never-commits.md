# Permits from a lagging survivor never led to a commit

**Found by.** An independent model tester of the operator's tools.

**How it showed.** The only survivor had stopped partway through a catch-up, so its marker held the
certificate of version 900, which nobody had. Permits for its version were given, and every validator waited
for 900.

**Cause.** The command did not look at the certificate.

**Fix.** A later version in any certificate denies an ordinary permit. At first that left only a backup to go on from.
`permit --go-back` now gives the later versions up, and the ledger [goes on from the survivor](../decisions/lagging-survivor.md).

**Test.** The two tests of `a_survivor_that_was_catching_up` in `tests/e2e/test_permits.py`, and `tests/sim/survivor_test.cc`.
