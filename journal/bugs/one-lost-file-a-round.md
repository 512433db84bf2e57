# Lost files came back one in each round of sealing

**Found by** a model's review of mending without logs, before any release.

**How it showed.** A loaded validator fetched its eight lost files of records in two seconds, and had put only six in place after 90. Meanwhile it refused their versions, and its logs grew.

**Cause.** The sealer dealt with one file, and then sealed and merged all that was due, which took 28 s on a slow disk.

**Fix.** Its turn of mending goes on for up to ten seconds.

**Test.** `LostHistory.FilesDoNotEachWaitForARoundOfSealing`.
