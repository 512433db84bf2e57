# A restore by root left the node unable to start

**Found by** an independent model tester of commands and volumes.

**How it showed.** Root restored into the directory of a node that runs as its own user. It exited 0, and the node then
exited as `denied`.

**Cause.** New files belonged to whoever ran the command.

**Fix.** On the real disk, what root creates gets the owner of the directory that it is in. Refusing root was the other
way, but a node may itself run as root in a directory that is another user's.

**Test.** `test_what_root_restores_belongs_to_the_nodes_user` in `tests/e2e/test_volumes.py`.
