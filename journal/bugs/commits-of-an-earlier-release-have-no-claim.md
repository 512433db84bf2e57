# An older copy cuts what an earlier release committed to an outside store

**Found by** an independent model tester of the operator's tools, as a lead.

**How it shows.** A data directory is copied, and the node commits more under 0.3.1. The copy is put in its place before 0.3.2 has
started on the original. The copy's node cuts the stores in `storage.paths` back to its own version, as 0.3.1 would.

**Cause.** Earlier releases do not raise a [claim](an-older-copy-cuts-an-outside-store.md). Without one, the later frames look just
like those that a crash leaves beyond the marker.

**Not fixed.** Nothing on the disk tells the two apart, and refusing both would lock out every node that is upgraded after a crash.
The first start of 0.3.2 on the original claims all that it holds.

**Test.** `test_an_older_copy_leaves_the_commits_of_an_earlier_release` is expected to fail.
