# A refused restore locked whole data out

**Found by** an independent model tester of the fixes to directories.

**How it showed.** `restore --data` on a node with a store elsewhere exited as `not_found`, with nothing discarded, but
left an empty record. The node no longer started. No release had this.

**Cause.** The [record now comes first](killed-restore-leaves-no-record.md), and only the discard checked the stores'
folders against the restore's own options.

**Fix.** The restore checks them as it takes its locks.

**Test.** `test_a_copy_is_verified_by_its_own_stores_alone` in `tests/e2e/test_last_copies.py`.
