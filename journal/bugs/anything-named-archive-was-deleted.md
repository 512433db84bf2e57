# Anything named archive was deleted

**Found by** an independent model tester of operators' tools.

**How it showed.** A follower that kept all history had its data in `archive`, inside a pruning validator's directory. The validator deleted it as no longer needed, running or not.
And `history drop` deleted a live store that `storage.paths` had put on the volume at `archive`.

**Cause.** Files of this ledger under that name were enough to make an unattached archive.

**Fix.** `CheckArchiveIsUnused` refuses a folder that has a node's own files, or a store whose stamp names a directory that still uses it. Such a folder is not listed or imported. `RemoveArchive` checks again, under the folder's lock.
Refusing such paths in `node.toml` would have stopped those nodes at the upgrade, and missed links and bind mounts.

**Test.** `tests/e2e/test_folders_named_archive.py`.
