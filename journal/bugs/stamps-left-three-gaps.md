# Stamps left three gaps

A model's review found these by reading, before format 4 was released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On a full copy-on-write disk the engine ran under a marker of an earlier format, where background work could have written files that an earlier release takes for its own | Recovery goes on without rewriting a marker that both copies hold, and compared only their bodies | Both copies must be of this format too. Otherwise the upgrade waits for room | `FullDisk.AMarkerOfAnEarlierFormatIsRewrittenBeforeTheEngineRuns` |
| A discard that stopped on a full volume left its own directory `locked` | The stamp could not be released, and the marker gave its commit point up all the same | A folder with no room for the release is emptied before that marker. Refusing would have blocked the resync that frees the volume | `Stamp.ADiscardThatStopsOnAFullVolumeLocksNobodyOut` |
| An older copy's retention deleted a linked archive that a newer directory had built, with versions inside the window | The marker said to drop "the archive", whichever was there | Retention leaves an archive that ends above the floor. Stamping it with each commit would have let its volume stop commits | `Pruning.LeavesAnArchiveThatEndsAboveTheFloor` |
