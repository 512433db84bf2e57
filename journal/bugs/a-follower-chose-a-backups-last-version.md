# A follower could choose a backup's last version

**Found by** an independent model tester of the operator's tools, as a lead from reading.

**How it showed.** While the validator did not answer, `backup create --cluster` asked a follower what was newest. A false one could have named an old certified version, and the backup would have exited 0 without acknowledged payments.

**Cause.** No proof shows that a version is the newest. [The clients' commands](own-follower-gives-no-statement.md) allowed for that, and this one did not.

**Fix.** It asks followers only once every validator has denied the identity. They still serve the backup's contents.

**Test.** `test_backups_beside_followers.py`, which fails on 0.4.0. It shows who is asked, and not a whole stale backup.

**Cost.** A job that can reach only a follower needs `--node`.
