# A narrower window frees no inodes

**Found by** an independent model tester of recent fixes.

**How it showed.** A node that already prunes holds no spare inodes, and so stays `disk_full`.

**Cause.** Only a node with no retention holds spare inodes.

**Fix.** None has been tried. It is a known issue.

**Test.** `test_out_of_inodes.py`, which is expected to fail.
