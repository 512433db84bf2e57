# A sealed file with a bad inode was never mended

**Found by** an independent model tester of hosts and file systems, in 0.4.0.

**How it shows.** Its reads failed as `io` for good beside a whole peer, and `status` listed no damage.

**Cause.** No error of `open` but a missing file counted as damage.

**Fix.** A file that keeps failing to open while its neighbour reads is lost. Once it is replaced, sealing passes over the name that it cannot unlink.

**Test.** `LostSealedFile.WithABadInodeIsFetchedAndSealingGoesOn`.
