# Missing sealed files went unnoticed

**Found by** an independent model tester of sealed history, in 0.4.0.

**How it shows.** Files were deleted under a running node, or a lost cold folder was made again. Nothing was listed or fetched until a read or the scrub came by, and the peer pruned first.

**Cause.** Hot folders were compared with the catalog only at a start, and the cold one never.

**Fix.** The sealer compares the hot folders every five seconds and before it deletes anything. The mover compares the cold one in every round, at least once a minute. A first version stopped its timer for good on a node that began with no catalog, which the test caught.

**Test.** `LostSealedFile.IsNoticedUnderAnIdleEngine`, `LostSealedFile.IsNoticedInTheColdFolder`.
