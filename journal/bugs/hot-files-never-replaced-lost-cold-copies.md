# Whole hot files never replaced their lost cold copies

**Found by** an independent model tester of a design review's leads, in 0.4.0.

**How it shows.** The cold volume died in the middle of a move. Up to 50 versions stayed lost, with their files on the main disk.

**Cause.** Only a start listed a lost file's inputs again, and it passed over cold files.

**Fix.** The mender tries that for every lost file. The mover also keeps a retired cold file whose replacement is lost.

**Test.** `LostSealedFile.OnTheColdVolumeGivesWayToItsHotOriginal`.
