# A copy at its old path ignores its cold files

**Found by** an independent model tester of history.

**How it shows.** A copy with the cold folder inside it verifies. At the node's old path, with the cold volume lost, `verify` exits as `unavailable`.

**Cause.** With no stamp to read, `ColdPathToRead` judges by the path, and takes the copy for the folder's owner.

**Still open.** No fix has been tried. Always falling back on the copy would let a [stale one](borrowed-cold-files-counted-as-held.md) hide a volume that is only away.

**Test.** `test_a_whole_copy_is_read_at_its_old_path_with_no_cold_volume` is expected to fail.
