# A damaged archive was said to be below a gap

**Found by** an independent model tester of upgrades.

**How it showed.** An archive had lost a file of records. The node imported the rest and kept the archive, but said that its last version was "below a gap that no member has filled".

**Cause.** Copying passes over a source's holes and succeeds. The importer took every archive that was still not covered for one that it could not reach.

**Fix.** If the engine holds the archive's last version, no gap lies above it, and it is reported as damaged. The import then goes on to any archive within it.

**Test.** `test_one_that_has_lost_a_file_of_records_is_called_damaged`.
