# Replacing the validators stranded history

**Found by** an independent model tester.

**How it showed.** Four founders were replaced in turn. Each newcomer began from a snapshot, and the last founder was removed before any had copied the older versions.

**Cause.** A removal made no check of who holds what. The manual only told the operator to look.

**Fix.** `members propose` and `members submit` refuse without `--last-copy` if no sound member that stays keeps what a leaver holds. `cluster remove` first waits up to a minute for one to.
A leaver that does not answer is taken to hold whatever the others lack or [have pruned](a-stopped-last-holder-was-removed-unasked.md). A member that would be left with the only copy [reads its stores back](a-removal-missed-unseen-last-copies.md).

**Test.** `tests/e2e/test_departures.py`.
