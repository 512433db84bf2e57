# A sandbox hid a store's missing volume

**Found by** an independent model tester of the operator's tools.

**How it showed.** A store's folder was bound onto itself, as systemd does, and its volume was not mounted. The node rebuilt
the store on the root disk.

**Cause.** Any mount point passed for the volume.

**Fix.** Only the volume's files show that it is there: its `owner`, or the store's data. Looking for a self-bind in the
mount table would have missed a container's bind. A running engine holds the folder, so it still repairs an emptied one.

**Test.** `test_a_sandboxs_bind_mount_does_not_pass_for_a_stores_volume`.

**Cost.** After a new, empty volume is mounted, `STORE.mounted` must be deleted.
