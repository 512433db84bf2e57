# A size prunes history that fits in it

**Found by** a model-labelled review, before any release had it.

**How it shows.** A node with a backlog of logs, as after an upgrade, deleted most of its history at its first start with `retain_size`, though all of it fitted once sealed. A node whose state was about as large as the limit deleted nearly all history when its shards took snapshots.

**Cause.** The size counted logs, which are up to a hundred times as large as their sealed files. It also counted a new snapshot, which belongs to a recent version, so only a floor above that version made it fit. And it took a file's versions as equal, so a burst cost the quiet versions after it.

**Fix.** Only sealed files count, without each shard's newest snapshot or a file that starts below the floor. Leaving those files out on a full disk too freed too little, so their shares and the logs count once each time the disk fills, since sealing may then have no room. We considered waiting for sealing to give up first, but a volume with no reserve restarts the sealer at every failed commit.

**Test.** `Retention.ASizeSparesLogsThatWillFitOnceTheyAreSealed`, `ASizeLeavesOutTheSnapshotsOfTheCurrentState` and `ASizeKeepsSmallVersionsThatShareAFileWithLargeOnes`.
