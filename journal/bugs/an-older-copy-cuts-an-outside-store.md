# An older copy cuts the outside store of a directory that was set aside

**Found by** an independent model tester of directories.

**How it showed.** A directory was set aside at version 20, and a copy from version 10 was put at its path. The node cut
the store in `storage.paths` back to 10, and the first directory no longer verified.

**Cause.** Any directory with a ledger at the owner's path counts as the owner, so that a copy can take its original's
place.

**Fix.** Each placed folder has a claim: a token that the directory holds too, and the store's progress in the last durable marker.
It is raised after the marker and before the version is served, and a discard replaces the token. A writer that is behind the claim or
lacks the token is refused, unwritten. Deleting `owner` gives the folder up, so an old disk image can still catch up.

Two simpler ways were rejected. A bound on what a crash can explain lets a copy cut that many committed versions. A token that changes
at each start misses an image of a running node.

**Test.** `test_an_older_copy_leaves_the_store_of_the_directory_that_was_set_aside`,
`test_an_image_of_a_running_node_needs_the_operators_word_to_catch_up` and `test_a_copy_from_before_a_restore_leaves_the_restored_store`.
`OwnFiles.APowerCutLocksNoOwnerOut` crashes a discard at every step.

**Cost.** One more write and sync for each marker, in parallel over the placed folders, and none for a node without them. An older copy
needs the operator's step. Earlier releases ignore the new files. A folder has no claim until its node has started on this release. A
copy that is as new as the original is the same node, and may prune or discard its stores. A linked archive has an owner and no claim.
