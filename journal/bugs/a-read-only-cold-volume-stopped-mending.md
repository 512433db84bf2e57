# A read-only cold volume stopped all mending, and was called missing

**Found by** an independent model tester of hosts and file systems, in 0.4.0.

**How it shows.** While a client read a cold file with one bad sector, a damaged hot file stayed unmended. With no folder there yet, `status` said "No such file or directory".

**Cause.** The failure to rewrite the sector ended the mender's whole step. The failure to make the folder was replaced by that of a probe of the same folder.

**Fix.** A file that cannot be checked waits by itself, and sealing goes on beside the check of a cold suspect. The probe looks at the parent.

**Test.** `LostSealedFile.IsMadeAgainBesideABadSectorOnAReadOnlyColdVolume`, `ColdOwner.AVolumeThatTakesNoFolderIsNotCalledMissing`.
