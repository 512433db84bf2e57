# A lost file in the middle of history stops backups of a stopped node

**Found by** an independent model tester of recent fixes.

**How it showed.** `backup create --data` exits as `corrupt` if it must pass that file.

**Cause.** By reading, an engine that is opened to read does not recall its lost files, and so offers one span.

**Fix.** None has been tried. It is a known issue.

**Test.** `test_backups_past_a_hole.py`, which is expected to fail.
