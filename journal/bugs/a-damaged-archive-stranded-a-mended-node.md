# A damaged archive stranded a node whose main stores were mended

**Found by** an independent model tester of repairs.

**How it showed.** An archive had lost a file that peers had pruned. After the node mended some pages it was `stranded`,
and advised a resync that would delete the archive.

**Cause.** Only `corrupt` from the archive's repair was kept from failing the whole repair. Peers that have pruned give
`pruned`.

**Fix.** One function says which failures mean that a source is lacking, and none of them undoes a repair of the main
stores.

**Test.** `HardRepair.AnArchiveThatPeersCannotMendDoesNotFailARepairOfTheMainStores`.

**Cost.** None.
