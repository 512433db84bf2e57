# A signed file could not be resumed past pruned lines

**Found by** an independent model tester of the clients.

**How it showed.** `--resume-after` sent the pruned batch again, and exited as `unavailable`.

**Cause.** A cover and its batch were always sent.

**Fix.** A batch that is pruned, or vouched for, is recalled like any other used line.

**Test.** `test_a_signed_file_is_resumed_after_its_start_is_pruned`.
