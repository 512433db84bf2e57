# Backups released each other's lease

**Found by** a model's reading of the code, and then reproduced on the real program.

**How it showed.** Two directories were backed up from one pruning node, both from the same version. One backup ended while the other was
interrupted. The node pruned that version at once, and the second directory was left with a gap.

**Cause.** A node gave every operator's command the same holder, so one command's release ended the lease of all. A third version also pushed out
the oldest, since a holder has only two.

**Fix.** Each request names its holder, which `backup create` derives from the machine's name and the directory's path.

**Rejected.** A random holder for each run. A backup that is killed again and again would use up the node's 16 leases, which its peers need too.

**Test.** `test_a_backup_that_ends_leaves_another_its_lease` in `tests/e2e/test_backups_side_by_side.py`.

**Cost.** One more field in the admin service. Nodes of 0.3.1 ignore it, and commands of 0.3.1 still share one holder, as `diff` does.
