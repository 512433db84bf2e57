# A store's late volume stranded its node

**Found by** an independent model tester of the stated limits.

**How it showed.** A volume that belonged on a store's own folder was missing at one start. The store was rebuilt
underneath and took commits. With the volume back, the only holder of the early history was stranded.

**Cause.** A bare mount point looked like a store that had lost its files.

**Fix.** An empty file in the data directory notes that the folder was a mount point, and a writer fails as `not_found`
while it is not. It is a file, and no field of the marker, so that an operator can give the volume up by deleting it. A
copy of the whole directory still opens, since it holds the `owner` that was written on the volume.

**Test.** `test_a_store_is_not_rebuilt_under_its_own_mount_point` in `tests/e2e/test_volumes.py`.
