# A restore drill deleted a live node's store

**Found by** an independent model tester of the operator's tools.

**How it showed.** A copy of `node.toml` had a new `data_dir` and the old `storage.paths`. `restore` exited as
`locked`, after it had deleted the only copy of the transactions.

**Cause.** A discard removed the stores' files before anything locked their folders, and nothing said whose a folder
was.

**Fix.** Recovery and `restore` lock such folders and check their owner before any change: see [the
guard](../decisions/guarded-directories.md). An operator who copies a data directory and keeps the old one must now delete the
folder's `owner`.

**Test.** `test_a_restore_drill_spares_the_store_of_the_real_node` in `tests/e2e/test_volumes.py`.
