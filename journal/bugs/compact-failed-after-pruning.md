# `Compact` failed on an engine that had pruned

**Found by** an independent model tester of embedding.

**How it showed.** With default tuning and nothing prepared, twenty calls in 20 s were all `kNotReady`.

**Cause.** The floor had passed the shards' bases before the first sealing, so no log could go without new bases. A pruning engine writes those only once its logs are long.

**Fix.** `Compact` then has them written at once, and tries again. A tester of that fix saw 3 calls of 174 fail as `kPruned` beside commits, when the floor passed the new horizon. That is now passed over, as it is in the background; no test forces that race.

**Test.** `PrunedEngine.CompactsThoughItsFloorHasPassedItsBases`.

**Cost.** Such a call writes the whole state once.
