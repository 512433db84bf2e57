# A restart or a resync forgot damage to sealed files

**Found by** an independent model tester of sealed history, in 0.4.0.

**How it shows.** The node called itself sound again, and did not fetch the records when their holder came back.

**Cause.** The list was only in memory, and dropped a file whose range had changed.

**Fix.** It goes by identity alone, and is noted in the file `lost-files`. A start checks each noted file again.

**Test.** `LostSealedFile.IsRememberedAcrossARestart`, `Ranges.RecordsThatWereDamagedBeforeAResyncAreRememberedAndNotCutToTheNewFloor`.
