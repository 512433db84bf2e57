# A narrower window frees no inodes

**Found by** an independent model tester of recent fixes.

**How it showed.** A node that already prunes holds no spare inodes, and so stays `disk_full`.

**Cause.** Only a node with no retention holds spare inodes.

**Fix.** A node that prunes holds them too, and gives them up if it starts on a volume with fewer than 64 more.

**Test.** `test_out_of_inodes.py`.

**Cost.** Each start of such a node makes and removes 64 empty files.
