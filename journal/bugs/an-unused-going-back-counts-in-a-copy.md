# A going back that was called off still counts in a copy

This bug is open.

**How it showed.** A model-labelled review restored a validator with `--go-back`, set that directory aside, and let the ledger go on from the original. Put back, the copy was blank and waited, as it should.
But `cluster permit` then gave version 1 with no warning, although the follower held version 2, which was acknowledged after the restore.

**Cause.** `permit` takes the fence of a quorum's restores for the network's, so it counts nothing above that fence, in any node or pin. The fence does not say which state of the ledger the operator meant to give up.

**Ways to fix it.** The fence file could carry the pin's checksum, as [a permit does](an-unused-permit-overrode-the-pin.md), but `restore --data` knows no pin. Or `permit` could honour such a fence only when it is itself told to go back,
which changes the documented steps.

**Test.** `test_an_unused_going_back_in_an_old_copy_gives_up_nothing_newer`, which is expected to fail.
