# Version 0 could not be proved after a restore at version 1

**Found by** an independent model tester of the core.

**How it showed.** Once such a node had filled in version 0 and cut its logs, proofs, exports and backups of that version failed as `corrupt`.

**Cause.** Version 0 has no records, so its shards' roots come from the start of the file of version 1. Two ranges had such a file, and `EndOf` took the upper one's, which starts without roots.

**Fix.** It looks only in the range that holds the version.

**Test.** `tests/e2e/test_history_below_version_one.py`.
