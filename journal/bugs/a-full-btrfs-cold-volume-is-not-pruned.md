# A full copy-on-write cold volume is not pruned

**Found by** an independent model tester of the core. It is still open.

**How it shows.** Another program filled a btrfs cold volume. Every cold file was below the floor, and none was deleted. XFS passed, as did btrfs that the node had filled itself.

**Cause.** The folder's stamp is raised before any deletion, and on such a volume even a write in place needs space.

**Why it stays.** No fix was tried. The stamp is what keeps an older copy of the directory from trusting files that have gone, so deleting first is not safe. It needs a reserve on that volume.

**Test.** `Retention.FreesAColdVolumeThatTakesNoWriteAtAll` is expected to fail.
