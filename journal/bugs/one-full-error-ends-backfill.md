# One passing "disk full" ended a backfill until a restart

**Found by** an independent model tester of state and sync.

**How it showed.** After one write of the archive failed as full, the node waited for 157 GiB to be free on a volume of 126 GiB.

**Cause.** The bar was a quarter more than whatever was free after the error, however little the archive had needed.

**Fix.** The bar is the margin for commits, plus a quarter more than the archive had reached. A quota does not show in the free space, so
the rest between attempts doubles with each archive that is deleted.

**Test.** `test_filling_in.py::test_a_disk_that_was_full_for_a_moment_does_not_end_the_filling_in`.

**Cost.** Under a quota that the history does not fit, the node fetches part of it again, in the end once in about 40 minutes.
