# A copy at its old path ignores its cold files

**Found by** an independent model tester of history.

**How it shows.** A copy with the cold folder inside it verifies. At the node's old path, with the cold volume lost, `verify` exits as `unavailable`.

**Cause.** With no stamp to read, `ColdPathToRead` judges by the path, and takes the copy for the folder's owner.

**Fix.** If the stamp cannot be read, the copy is read provided that it has every listed file. Always falling back on it would let a [stale one](borrowed-cold-files-counted-as-held.md) hide a volume that is only away. A warning says which folder was not checked.

**Test.** `test_a_whole_copy_is_read_at_its_old_path_with_no_cold_volume`.
