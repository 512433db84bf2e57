# A resync on a full disk never started

**Found by** an independent model tester of the operator's tools.

**How it showed.** A validator's disk had no byte free. `resync` exited 0, and the node stayed `disk_full` with all its
data in place.

**Cause.** The vote log must take over the commit point before the marker loses it, and had no room for that.

**Fix.** Once the resync has been vetted, a vote log that meets a full disk has the stores' files emptied. The marker
keeps the commit point until the vote log has it. Giving up the reserve would not do, as it has usually gone by then.

**Test.** `test_a_resync_gets_a_validator_off_a_disk_with_no_byte_free` in `tests/e2e/test_backup_bounds.py`.
