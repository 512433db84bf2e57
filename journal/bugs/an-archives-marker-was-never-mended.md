# A bad copy of an archive's marker was never mended

**Found by** an independent model tester of repairs.

**How it showed.** `verify` called the directory whole, and neither a restart nor the scrub wrote the copy again. When
the other copy went bad too, every archived version was `corrupt`.

**Cause.** An attached archive is opened only for reading, and nothing looked at whether both copies were good.

**Fix.** `verify` reports it, and the node writes the marker again at each start and after each pass of the scrub.

**Test.** `HardRepair.ACopyOfAnArchivesMarkerIsMissedAndWrittenAgain`.

**Cost.** None.
