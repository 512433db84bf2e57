# A resync wiped another directory than it named

**Found by** an independent model tester of the operator's tools.

**How it showed.** Given a drill's copy of `node.toml`, `resync --last-copy` said that it would delete the drill's
directory, and wiped the live node.

**Cause.** The question named the file's directory, and the call went to the member's address. Nothing compared the two.

**Fix.** A node's status has its data directory, and a hash of the machine's boot id with the directory's device and
inode. `halt` and `resync` fail as `mismatch` unless the file leads to that directory. The path alone would not do,
since a replacement machine has the same one. It is enough only where the directory is not on this machine.

**Test.** `test_a_command_reaches_only_the_node_that_its_configuration_describes` in `tests/e2e/test_last_copies.py`.
