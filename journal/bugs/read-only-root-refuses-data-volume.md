# A data volume on a read-only image was refused

**Found by** an independent model tester of the embedded engine.

**How it showed.** With the volume mounted on a folder of a squashfs root, the engine failed with "cannot sync: Invalid
argument".

**Cause.** Opening syncs the directory's parent, in case an earlier run made the directory and crashed. Such an image
has no sync.

**Fix.** A mount point's parent is not synced. Nobody here made that name, and the data does not depend on it.

**Test.** `test_a_volume_may_be_mounted_on_a_read_only_image` in `tests/e2e/test_volumes.py`.
