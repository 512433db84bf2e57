# An older copy cut a damaged store

**Found by** an independent model tester of [the fix before it](an-older-copy-outran-the-claim.md). **Open.**

**How it showed.** A copy at version 10 had started five times on a copied volume. The real store, at 13, had one flipped bit in its last version. The copy cut it to 10.

**Cause.** A store without the claim's last frame was taken for one that an earlier release had discarded, whether that frame was damaged or missing.

**Failed attempt.** We stopped counting damage. That refused the copy, but it also locked out a directory that an earlier release had rightly restored, whose
store has other bytes in that place: `test_a_restore_by_an_earlier_release_locks_nobody_out` failed. We undid it, since that case needs no fault at all.

**Test.** `test_nor_does_it_if_the_store_has_a_flipped_bit` is expected to fail.
