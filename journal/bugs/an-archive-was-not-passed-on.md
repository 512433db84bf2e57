# An archive was not passed on until it was imported

**Superseded:** [annexes have since been deleted](../decisions/archives-leave-the-engine.md).

**Found by** the author of [annexes](../decisions/annexes.md). An independent model tester of operators' tools then showed that the advised backup of the archive's own folder has no certificate, and restores no node.

**How it showed.** With no room for the import, peers and backups got none of an archive's versions, and `statement --entries` stopped at the node's own floor.

**Cause.** Only plain reads fell back on the archive. Offers, excerpts, marks and pages of writes knew one engine, and their proofs need nodes from both.

**Fix.** Each now reads the archive and is proved under the asker's anchor. `backup create --data` opens it too, and warns of any backup with no certificate.
It still counts as no copy, since no read-back covers it. So no holding tells of it, and a keeper with gaps asks its peers again every 60 takeover times.

**A wrong answer, found by reading.** Until the archive was open, a search by time or for a receipt called its versions `pruned`. It now says `unavailable`, as a read does. The guess that a half-done import does the same was wrong.

**Test.** `ArchiveImport.OneThatDoesNotFitCanStillBeCopied` and the two after it, `test_one_that_cannot_be_imported_is_served`, and `test_a_backup_does_not_call_its_versions_pruned`.
