# A backup rested on a file from another

**Found by** an independent model tester of the runbooks.

**How it showed.** One file was replaced by the one of that name from an older backup. `backup create` exited 0, and its version did not restore.

**Cause.** `create` checked only the checksums of the files that it rested on, and a checksum covers neither a file's name nor its backup.

**Fix.** It proves them, as `verify` does. Binding the checksums was rejected, since it would do nothing for backups that exist.

**Test.** `MixedBackups.TheNextDoesNotRestOnAFileFromAnother`.

**Cost.** Each run without `--quick` hashes all that it reads back, and needs the memory to prove the largest version there. `test_a_large_file_is_checked_for_damage_in_any_memory` had a run in 64 MiB rest on such a version. It now expects that run to be refused within 64 MiB, and to pass in 256 MiB or with `--quick`.
