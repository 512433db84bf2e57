# Old damage stranded a node that had mended the new

**Found by** an independent model tester of the repair fixes.

**How it showed.** A node with damage that nobody could mend, or whose archive's volume was away, later met bad pages in
a commit. It mended them, and then called itself `stranded`. The case of the archive came with the fix that keeps an
absent one.

**Cause.** The repair returned the error of what it had left, and the node took that for the damage that had stopped the
commit.

**Fix.** A repair that has mended something succeeds, and the rest stays listed. If the commit fails again, the next
repair mends nothing and fails.

**Test.** `OneShardIsMendedThoughAnotherCannotBe` in `src/engine/repair/repair_limits_test.cc`, and
`AnArchiveThatCannotBeOpenedIsNeitherPrunedNorGivenUp` in `src/engine/repair/repair_test.cc`.

**Cost.** None.
