# An upgraded full disk never shrank

**Found by** an independent model tester of publicly reported faults.

**How it showed.** A node of 256 MiB whose logs had filled its disk stayed `disk_full`, with nothing sealed. Setting `retain_size` then pruned history that would have fitted.

**Cause.** Its reserve of 448 KiB was less than sealing needs.

**Fix.** The reserve is at least 4 MiB, unless segments are smaller. A range covers at most four times as many bytes of logs as there is room.

**A failed attempt.** With only the larger reserve, one range took all the room, and left none for the marks that must come before any log is freed.

**A second cause.** A later run of the tester's script failed again, with 492 KiB free. A disk that an earlier release has filled never had the larger reserve, and half of its own was kept back for recovery.
The smallest range may now leave recovery only 32 KiB, the least that any node keeps. The test starts from 416 KiB.

**Test.** `FullDisk.TheReserveOfASmallNodeIsEnoughToSeal`, `FullDisk.LogsOfSmallVersionsAreSealedWithUnderAMebibyteFree`.

**Cost.** Commits resume at 8 MiB free.
