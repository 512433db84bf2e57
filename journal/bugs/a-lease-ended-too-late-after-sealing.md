# A lease was ended too late once history had been sealed

**Found by** the cluster simulation, when other changes shifted its schedule.

**How it showed.** A member renewed its leases for ever. Its source ended the first with 786 KiB free and the second with 88, and the third filled the disk.

**Cause.** The room that pruning needs was reckoned from each store's own files. Sealing moves most of those bytes to sealed files, so that room shrank as the history grew.

**Fix.** Each store counts its sealed files too, unless they are on the cold volume.

**Test.** `Leases.AMemberThatRenewsForEverNeverFillsTheDisk`. Over 24 other schedules it failed twice without the fix, and never with it.

**Cost.** On a disk that is nearly full, leases end sooner.
