# A backup left out history below its source's gap, and stopped for good at a lost file

**Found by** independent model testers of sealed history, of catching up and of the operator's tools.

**How it showed.** `backup create --since 0` saved version 0 and what lay above the gap, but not the versions between that the node served. After the source lost a file of records, every run into the same directory exited as `corrupt`, and saved nothing.

**Cause.** A backup planned from the source's one floor to its newest version, and the first request that met the gap ended all the others.

**Fix.** It plans one backup for each span that is offered. The blocks end where the span does, which the manifest could already say of a backup that was cut short. A first backup whose `--since` the source lacks names the next version that it holds.

An independent model tester of the fix lost a file in the middle of history, and backups and the filler still stopped: the proofs of the span below need accumulator nodes from that file. Both now go on to the later spans (`Spans.OneThatCannotBeProvedHoldsUpNoLaterOne`). The versions just below the file are [now proved too](versions-below-a-lost-file-could-not-be-proved.md).
Another tester showed that a run used up its five plans before a running source had checked the file that they met. It now waits a second after each (`Spans.ABackupWaitsForItsSourceToNoticeTheDamageThatItMet`).

**Test.** `Spans.ABackupSavesEachAndNamesTheGaps` and `Spans.ALostFileCostsAPeerAndABackupOnlyItsOwnVersions`.

**Cost.** A snapshot for each span.
