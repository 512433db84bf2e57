# A short outage of reads deleted whole sealed files

**Found by** an independent model tester of the state's pages, in 0.4.0.

**How it shows.** Every read failed for four seconds. Old reads were `corrupt`, and the node then deleted 32 whole files.

**Cause.** Any I/O error that parity could not get round counted as damage. The mender gave up marks and logged files before it looked at them again.

**Fix.** As for logs, a failed read is damage only if it fails again between two reads that the device answers. Every file is checked once more before it is given up.

**Test.** `LostSealedFile.IsNotWhatAnOutageOfReadsMakes`.
