# A narrow window prunes versions that no reader was shown

**Found by** an independent model tester who checked a record of clients' requests.

**How it shows.** With a window of under 64 versions, and two of four pins hanging under load, nodes prune the newest version that they may show, and streams end as `pruned`.

**Cause.** The window counts from the commit point, and readers see only what a quorum's pins hold, which may be 64 versions less.

**Not fixed,** and no fix was tried. The engine would have to count its window from a version that the node gives it.

**Test.** `PinnedReads.TheWindowKeepsTheNewestVersionThatIsShown`, which is expected to fail.
