# A full disk took an archive for held by its numbers alone

**Found by** the model developer of [the fix before it](a-failed-commit-deleted-the-only-archive.md), as a gap in that fix, and
reproduced in the simulator.

**How it showed.** After permits, a node had an unattached archive of another history, at or below its floor. Its disk filled, a member
said that it held versions of those numbers, and the node deleted the archive.

**Cause.** The members' answers carry ranges and no headers.

**Fix.** Once the ledger has had permits, a member that holds the range must also give the archive's last header. The holders take turns.

**Failed attempt.** We first asked for the header on every ledger. A node whose requests for history cannot get out then kept an archive
that `AFullDiskTakesBackWhatWasFetchedAndNeverWhatWasAttached` rightly expects it to give up. A ledger that never had permits has one history.

**Test.** `History.AfterPermitsAFullDiskTakesBackOnlyAnArchiveOfTheLedgersOwnHistory`.

**Cost.** After permits, commits resume one more takeover time later where an unfinished archive fills the disk.

**Since then,** [this deletion has gone altogether](../decisions/only-one-command-deletes-an-archive.md), and tests of that rule have replaced those that expected it.
