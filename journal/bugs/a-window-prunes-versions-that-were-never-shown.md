# A narrow window prunes versions that no reader was shown

**Found by** an independent model tester who checked a record of clients' requests.

**How it shows.** With a window of under 64 versions, and two of four pins hanging under load, nodes prune the newest version that they may show, and streams end as `pruned`.

**Cause.** The window counts from the commit point, and readers see only what a quorum's pins hold, which may be 64 versions less.

**Fix.** The node gives its engine a highest floor, which pruning spares as it would a lease: the newest version that it may show. A node that does not serve hears of no pins, so it then spares its last 64 versions. Sparing all would let a long replay fill its disk.

**Cost.** A window of under 64 versions is wider until the node serves. As with a lease, a disk that lacks the room to prune comes first.

**Test.** `PinnedReads.TheWindowKeepsTheNewestVersionThatIsShown`.
