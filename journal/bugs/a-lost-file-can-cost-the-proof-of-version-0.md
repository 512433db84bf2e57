# A lost file in the middle of history costs later backups their proof of version 0

**Found by** an independent model tester of recent fixes.

**How it showed.** They restore only with `--accept-unproved-opening`.

**Cause.** The path to the newest version needs that file, unless the node had already kept the proof. The test first left that to a race, and now removes the kept proof.

**Fix.** The path takes that file's nodes from [its seam](versions-below-a-lost-file-could-not-be-proved.md).

**Test.** `test_a_backup_past_the_file_restores_with_no_override`.
