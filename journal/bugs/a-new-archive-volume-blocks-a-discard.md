# A new volume on the archive's folder blocks a resync or a restore

**Found by** an independent model tester of directories.

**How it showed.** An archive's volume died and an empty one was mounted in its place. Both commands were `not_found`,
and the folder could not be removed while it was mounted.

**Cause.** The rule that keeps an archive that is away cannot tell an empty volume from a missing one.

**Fix.** An empty mount point no longer stops the commands. A sandbox can make one of a folder whose volume is away, so every version
below the floor is at stake: a peer must hold them, or the operator gives `--last-copy`. If the old files do come back, they are
[kept](an-unattached-archive-was-the-only-copy.md).

**Test.** `test_a_new_volume_on_the_archive_allows_a_resync`.

**Cost.** None.
