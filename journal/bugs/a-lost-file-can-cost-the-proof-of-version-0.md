# A lost file in the middle of history costs later backups their proof of version 0

**Found by** an independent model tester of recent fixes.

**How it showed.** They restore only with `--accept-unproved-opening`.

**Cause.** Not traced. The path to the newest version seems to need that file.

**Fix.** None has been tried. It is a known issue.

**Test.** `test_backups_past_a_hole.py`, which is expected to fail.
