# A resync wrote under a lost volume

**Found by** an independent model tester of commands and volumes.

**How it showed.** A node halted when its volume was detached. `halt clear` and `resync` exited 0, and left their files
under the bare mount point.

**Cause.** The replica wrote its own small files by path, and only the engine knew which directory had been opened.

**Fix.** All of the replica's writes go through [the guard](../decisions/guarded-directories.md), and both commands fail as
`not_found`.

**Test.** `test_a_running_node_obeys_no_command_under_a_bare_mount_point` in `tests/e2e/test_volumes.py`.
