# A directory that was set aside lost its outside store

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `mv data data.old; mkdir data`, a `restore` or a `resync` of the new directory deleted the store that
`data.old` had in `storage.paths`.

**Cause.** `owner` held only a path, as it was given, so any directory at that path owned the folder.

**Fix.** It holds the full path and the inode. A directory at that path with no ledger and another inode is refused as
`locked`. One with a ledger is a copy that was put back, and goes on.

**Test.** `test_a_directory_that_is_set_aside_keeps_its_store` and `test_a_relative_path_does_not_make_a_copy_the_owner`.

**Cost.** After a data directory is replaced by an empty one, its outside folders must be emptied by hand.

**What is left.** Directories on two volumes may have the same inode, as their roots usually do. A `restore` or `resync` on the
new volume then deletes the old one's outside store. A device's number cannot tell them apart, since it may change at a boot. A fix needs
an identity that is kept in the directory and outlives its markers, and none was tried.
`test_a_volume_that_is_set_aside_keeps_its_store` is expected to fail.

Another tester showed the same loss on one file system: ext4 gives a directory's inode to the next one, once the first has been moved to
another disk. A device's number would not tell them apart.
