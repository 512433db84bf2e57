# A resync deleted an archive that it could not open

**Found by** an independent model tester of the core.

**How it showed.** The only archive of the oldest versions lost one file. `resync` without `--last-copy` then deleted
it.

**Cause.** What a resync puts at stake was counted from the floor of the stores that had opened.

**Fix.** With an archive that cannot be opened, it is counted from version 0.

**Test.** `test_a_resync_does_not_take_an_archive_that_it_cannot_open_for_nothing` in `tests/e2e/test_mending.py`.

**Cost.** None.
