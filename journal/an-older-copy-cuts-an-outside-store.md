# An older copy cuts the outside store of a directory that was set aside

**Found by** an independent model tester of directories.

**How it showed.** A directory was set aside at version 20, and a copy from version 10 was put at its path. The node cut
the store in `storage.paths` back to 10, and the first directory no longer verified.

**Cause.** Any directory with a ledger at the owner's path counts as the owner, so that a copy can take its original's
place.

**Fix.** None was tried, and it is a known issue. One way would be to refuse a directory of another inode when the store
is ahead by more than a crash can explain.

**Test.** `test_an_older_copy_leaves_the_store_of_the_directory_that_was_set_aside`, which is expected to fail.

**Cost.** None.
