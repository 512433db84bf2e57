# A size on a full disk prunes before it seals

**Found by** a model-labelled review, before any release had it.

**How it shows.** A node with a backlog of logs filled its disk, and was given `retain_size`. It pruned until its logs fitted that size, though all its history would have fitted once sealed. With segments as large as its logs, it freed nothing either.

**Cause.** Logs counted at the first look after a full disk, on the guess that sealing would have no room.

**Fix.** Nothing guesses. After a full disk, a recovery seals one range and raises the horizons before pruning starts, and each retry does so again while the disk stays full. It runs on the caller's thread, since a volume with no reserve restarts the sealer at every failed commit. Logs count only once such a step gets no further. Then at most two segments for each store are pruned, which gives sealing the room to shrink the rest. Those versions do take more disk than the setting allows.

**Test.** `Retention.ASizeOnAFullDiskSparesThemToo`.
