# An engine's directory named archive is deleted

**Found by** the model that [spared nodes' directories](anything-named-archive-was-deleted.md) of that name.

**How it shows.** A stopped engine of the same ledger has its directory at `archive`, inside a node's. The node takes it for an archive, and deletes it.

**Cause.** Only a node's own files or a held lock tell the two apart, and an engine that is stopped has neither.

**Still open.** No fix has been tried.

**Test.** `test_an_engines_directory_that_no_node_has_used_is_left_alone` is expected to fail. It makes the directory with `restore --data`.
