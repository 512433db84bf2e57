# A discard did not count an archive's own history

**Found by** an independent model tester of the operator's tools.

**How it showed.** In two ways, neither with `--last-copy`. An archive of versions 0 to 100 came back after the ledger had gone back to 20,
and `resync` deleted it. And an older copy of a data directory, at version 20, linked to the volume on which the newer one had built
an archive up to 100, and `restore` emptied that volume.

**Cause.** An archive only lowered the first version at stake. The last version, and the header that peers or backups had to show, were
always the directory's own.

**Fix.** An archive that is not attached, or that ends above the floor, is a stake of its own, with its own last header. The backups or a peer
must hold both. Filling in also proves that header against the node's own history before it deletes an archive for damage or room.

**Test.** `test_an_archive_of_another_history_is_at_stake` and `test_an_older_copy_counts_what_a_newer_one_put_in_its_archive` in
`tests/e2e/test_discards.py`, and `Backfill.DamageDeletesNoArchiveOfAnotherHistoryThanItsPeersHold`.

**Cost.** For a stopped node with such an archive, a peer may read its stores back twice.
