# A read by root kept a node from starting

**Found by** an independent model tester of hosts and file systems.

**How it showed.** After a change of validators, root ran `get --cluster` on the node's folder with a strict umask. The node's next start exited as `denied`.

**Cause.** The command made `members.cards`, and left it root's.

**Fix.** A file that root makes by appending gets its folder's owner, like one that it replaces.

**Test.** `test_the_cards_that_root_saves_belong_to_the_folders_owner`.

**Cost.** None.
