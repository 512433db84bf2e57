# A restore never fitted beside its own old history

**Found by** an independent model tester of interrupted syncs and restores.

**How it showed.** On a disk that was 45% full, `restore` discarded a working ledger and then exited `disk_full` at every try. The node would not start, and `history drop` needed a running one.

**Cause.** The replay outran sealing, so its logs took far more than the history. Nothing could give up the copy that was set aside.

**Fix.** A restore that is short of room waits for sealing. If the disk fills all the same, it starts over without the set-aside versions that its proved route brings back, which it knows by their headers. `history drop --last-copy` works on an unfinished restore.

**A failed attempt.** Giving up the copy alone was not enough: it divides no file, and one merged file held half of the history.

**Test.** `Discard.ARestoreThatDoesNotFitGivesUpOnlyWhatItBringsBack`, `test_keeping_history.py`.
