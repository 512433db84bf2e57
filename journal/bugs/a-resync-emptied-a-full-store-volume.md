# A resync emptied a full store volume

**Found by** a model's review of the design, and reproduced by an independent model tester.

**How it showed.** With `transactions` on a full btrfs volume, a plain resync deleted every file of records, older history included.

**Cause.** A folder that could not overwrite its stamp was emptied, since its data would have locked the directory out.

**Fix.** Only its unsealed files go. If the stamp still finds no room, the resync waits as `disk_full`.

**Test.** `Discard.AVolumeWithNoRoomForItsStampKeepsItsSealedFiles`.

**Cost.** That wait.
