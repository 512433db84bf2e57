# A new volume on the archive's folder blocks a resync or a restore

**Found by** an independent model tester of directories.

**How it showed.** An archive's volume died and an empty one was mounted in its place. Both commands were `not_found`,
and the folder could not be removed while it was mounted.

**Cause.** The rule that keeps an archive that is away cannot tell an empty volume from a missing one.

**Fix.** None was tried, and it is a known issue. The rule stays, since without it the only copy of old versions was
lost.

**Test.** `test_a_new_volume_on_the_archive_allows_a_resync`, which is expected to fail.

**Cost.** None.
