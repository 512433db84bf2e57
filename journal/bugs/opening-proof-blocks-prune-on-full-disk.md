# Keeping the proof of version 0 stopped pruning on a full disk

**Found by** an independent model tester of the fixes to history and backups.

**How it showed.** On a disk with no byte free, setting a retention window freed nothing. It came with the fix that
keeps that proof.

**Cause.** The proof's file had to be written before the floor could rise.

**Fix.** On a full disk the proof is held in memory, and written once the first files have gone.

**Test.** `BeginsOnADiskWithNoByteFreeAndStillKeepsTheProofOfVersionZero` in `src/engine/upkeep_test.cc`.

**Cost.** A crash between the two loses that node's proof, though no history.

The first attempt left the half-written file behind, which the sweep `Gap32_PruningThatStopsHalfwayLeaksNoSpace` caught.
