# Damaged records were deleted before the logs were read

**Found by** a model's review of mending without logs, before any release.

**How it showed.** A file of records above the horizon was damaged, and so was a log of the same versions. The node deleted the file, with whatever was whole in it, and then could not seal it again.

**Cause.** A file that the logs reach over was given up unread.

**Fix.** The ledger's logs must first read back over its versions. Otherwise it stays, and is mended like an older one.

**Test.** `LostHistory.RecordsAreNotGivenUpToLogsThatDoNotReadBack`.
