# `verify` passed a copy that lacked a store

**Found by** an independent model tester of the operator's tools.

**How it showed.** A copy of a data directory was called whole, though one store was on another volume and had not been
copied. A resync then deleted that store.

**Cause.** The copy's marker led to the original's folder.

**Fix.** Readers check a folder's [owner](../decisions/guarded-directories.md#whose-a-folder-is) as writers do, and fail as
`locked`. If the folder has been copied into the copy, they read that.

**Test.** `test_a_copy_is_verified_by_its_own_stores_alone` in `tests/e2e/test_last_copies.py`.
