# A fresh copy at the same path pruned the real node's cold folder

**Found by** independent model testers of sealed history and of upgrades, in 0.4.0, whose README called it a limit.

**How it shows.** A copy with the node's name and path, a short window and no network deleted the only files of 395 versions.

**Cause.** The stamp compared only moves, which a fresh copy shares. Deletions did not count as moves.

**Fix.** The folder also has a digest of its data directory's inode, and of the inode and birth time of an empty file there, and every deletion first moves the stamp. The directory's own inode was not enough, since the roots of volumes share one. Nor was that of a folder within, as an independent model tester showed on two fresh volumes. Waiting for a quorum lost, since a lone validator is its own. A lock lost, since the owner may be stopped. A block-level image keeps the inode, and so is still the node itself to every check.

**Cost.** A directory that was copied to a new disk only reads its cold folder until the operator removes the stamp, as `status` says. Each round of deletions takes one more write of the marker.

**Test.** `ColdOwner.ACopyAtTheSamePathDeletesNothingUntilTheStampIsRemoved`, `ColdOwner.AnImageFromBeforeADeletionIsShutOut`, `test_cold_copies.py`.
