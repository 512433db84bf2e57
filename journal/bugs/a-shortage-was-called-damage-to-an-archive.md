# A shortage of descriptors was called damage to an archive

**Found by** an independent model tester of the last fixes.

**How it showed.** A node with a sound archive ran out of descriptors as a pass of the scrub ended. It reported damage,
and served nothing while the shortage lasted.

**Cause.** Every failure to read or mend the archive's marker was noted as damage.

**Fix.** Only an error of the device is. Any other is logged, and keeps a read-back from ending as whole.

**Test.** `HardRepair.AShortageWhileAnArchivesMarkerIsReadIsNoDamage`.

**Cost.** None.
