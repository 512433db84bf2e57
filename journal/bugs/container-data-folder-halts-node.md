# A data directory from a container's image halted its node

**Found by** an independent model tester of the embedded engine.

**How it showed.** A new node halted at its first rollback, saying that its directory had been replaced.

**Cause.** A directory's id included its time of birth, which an overlay changes at the first write.

**Fix.** A directory's id is its device and inode alone. The time of birth was there because numbers are used again,
and the lock's open descriptor prevents that.

**Test.** `test_a_data_directory_from_a_containers_image_is_not_taken_for_another` in `tests/e2e/test_volumes.py`.
