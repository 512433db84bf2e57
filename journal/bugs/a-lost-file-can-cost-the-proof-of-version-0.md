# A lost file in the middle of history costs later backups their proof of version 0

**Found by** an independent model tester of recent fixes.

**How it showed.** They restore only with `--accept-unproved-opening`.

**Cause.** The path to the newest version needs that file, unless the node had already kept the proof. The test first left that to a race, and now removes the kept proof.

**Fix.** None has been tried. It is a known issue.

**Test.** `test_backups_past_a_hole.py`, which is expected to fail.
