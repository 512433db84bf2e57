# Clearing a halt rebuilt a node off its volume

**Found by** an independent model tester of commands and volumes.

**How it showed.** A running node had halted at its start. Its disk was unmounted, and `halt clear` had it sync the
ledger onto the disk underneath, though `storage.volume` was set.

**Cause.** The volumes were checked once, when the process started.

**Fix.** The replica checks them before it opens its stores, and before it writes down a command. A node whose stores
never opened may still be given another disk, if that passes the checks of a start.

**Test.** `test_a_running_node_obeys_no_command_under_a_bare_mount_point` in `tests/e2e/test_volumes.py`.
