# A directory that was set aside lost its outside store

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `mv data data.old; mkdir data`, a `restore` or a `resync` of the new directory deleted the store that
`data.old` had in `storage.paths`.

**Cause.** `owner` held only a path, as it was given, so any directory at that path owned the folder.

**Fix.** It holds the full path and the inode. A directory at that path with no ledger and another inode is refused as
`locked`. One with a ledger is a copy that was put back, and goes on.

**Test.** `test_a_directory_that_is_set_aside_keeps_its_store` and `test_a_relative_path_does_not_make_a_copy_the_owner`.

**Cost.** After a data directory is replaced by an empty one, its outside folders must be emptied by hand.

**An inode is no identity.** Two more testers showed the same loss with a new volume, whose root has the old one's inode, and on
ext4, which gives a directory's inode to the next one. A device's number would tell neither apart. A directory with no marker now needs
the token of the folder's [claim](an-older-copy-cuts-an-outside-store.md). Where an earlier release left no claim, it needs the inode and
a file that shows that it once had a marker. `test_a_volume_that_is_set_aside_keeps_its_store` shows both.
