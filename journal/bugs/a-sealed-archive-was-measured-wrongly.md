# A sealed archive was measured wrongly

**Found by** a model's review of the horizons, before any release.

**How it showed.** `status` left an attached archive's sealed files out of the disk's use, and they are nearly all of a long one. `history drop` and the margin for filling in counted up to 2.3 GiB that had been freed.

**Cause.** One measure knew only the stores, and the other added up the lengths of sparse files.

**Fix.** The first counts sealed files too, and the second leaves out holes.

**Test.** `Backfill.ASourceWithoutLogsFillsAnArchiveThatThenDropsItsOwn` and `Horizons.AQuietVersionLastsAsUnderAThousandBytesWithTheDefaultSizes`.
