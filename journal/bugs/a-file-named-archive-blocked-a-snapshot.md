# A file named `archive` blocked a snapshot

**How it showed.** With a plain file of that name in its data directory, a node that needed a snapshot waited for ever, and said only that something was not a directory.

**Cause.** A snapshot deleted the archive, so it first read the archive's marker, and took any failure for versions that might be at stake.

**Fix.** A snapshot [no longer looks at the archive](../decisions/only-one-command-deletes-an-archive.md). Filling in leaves the file alone, and `status` says to move it.

**Test.** `Backfill.SaysThatAFileIsInTheArchivesWay`.
