# A restore deleted an archive without naming it

**Found by** an independent model tester of the operator's tools.

**How it showed.** An archive had lost both its markers. The restore named no loss, and deleted the only stores with
versions 1 to 39.

**Cause.** An archive that could not be read counted as holding nothing.

**Fix.** One that still has stores counts as holding every version below the floor, for `restore` and `resync`.

**Test.** `test_an_archive_that_has_lost_its_markers_is_still_at_stake` in `tests/e2e/test_last_copies.py`.
