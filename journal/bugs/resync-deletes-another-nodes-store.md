# A resync deleted another node's store

**Found by** an independent model tester of the operator's tools.

**How it showed.** Two members on one machine had the same `storage.paths.transactions`. The newer halted as `damaged`,
and its plain `resync` deleted the store of the older.

**Cause.** As for [the restore drill](restore-drill-deletes-live-store.md). `config check` did not look either.

**Fix.** The node, `config check` and every command now refuse a folder that is another data directory's, as `locked`.

**Test.** `test_two_nodes_cannot_share_a_stores_folder_but_one_may_move` in `tests/e2e/test_volumes.py`.
