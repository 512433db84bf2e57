# A restore trusted what a peer had held hours before

**Found by** an independent model tester of repairs and backups.

**How it showed.** While one keeper read its stores back, a second was given a window, and the first died. The second
read back its 20 versions, and the restore deleted the last copy of the rest.

**Cause.** What each peer holds came from one survey before the first read-back.

**Fix.** A peer is asked again, for its holding and its header, once its read-back has ended.

**Test.** `test_a_restore_counts_a_peer_for_what_it_holds_after_its_read_back`.

**Cost.** None.
