# An older copy cuts what an earlier release committed to an outside store

**Found by** an independent model tester of the operator's tools, as a lead.

**How it shows.** A data directory is copied, and the node commits more under 0.3.1. The copy is put in its place before 0.3.2 has
started on the original. The copy's node cuts the stores in `storage.paths` back to its own version, as 0.3.1 would.

**Cause.** Earlier releases do not raise a [claim](an-older-copy-cuts-an-outside-store.md). Without one, the later frames look just
like those that a crash leaves beyond the marker.

**Fix.** Nothing on the disk tells the two apart, so 0.3.2 let both pass. With [stamps](../decisions/stamps.md) both are refused, and `adopt` settles it.
Only a claim that 0.3.2 wrote from the very same directory still lets a tail be cut, once.

**Test.** `test_a_tail_that_0_3_1_may_have_committed_is_not_cut`.
