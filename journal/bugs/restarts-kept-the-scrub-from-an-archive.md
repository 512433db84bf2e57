# Restarts kept the scrub from most of an archive

**Found by** an independent model tester of repairs.

**How it showed.** A synced node restarted more often than a pass takes. After scrubbing twice its size it had still not
found a bad bit two thirds into its archive.

**Cause.** A long pass begins at a random byte, but that was chosen among the main stores only.

**Fix.** The byte is chosen among the archives too.

**Test.** `HardRepair.TheScrubReachesAnArchivesLastStoreThoughItNeverHasTimeForAPass`.

**Cost.** None.
