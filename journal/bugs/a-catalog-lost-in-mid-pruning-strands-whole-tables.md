# A catalog that is lost in mid-pruning makes whole shards count as damaged

**Found by** the simulation's runs that put history at risk.

**How it shows.** A node with a short window loses power after it has raised its floor, and before every shard has a new base. Then both copies of its catalog are lost.
It reports that those shards have `lost writes whose records have been pruned`, and fetches them from a peer. With no peer every version still reads, but the damage stays.
Once, just after such a repair, a copy of the disk did not open for reading, since one shard was behind. A test of the same steps did not repeat that.

**Cause.** A file joins the new catalog only if the logs, or a later file, give its last header. When the floor has passed every sealed file, nothing does. The tables become strays,
though the shards' old bases still need them.

**Fix.** A shard's tables are taken if, laid over its base or a snapshot, they give the root with which its log starts. Taking a table that merely fits the gap could take another history's. A new base from the pages would have lacked the large values and long keys that only those tables hold.

**Cost.** Such a start reads each of those shards once.

**Test.** `LostHistory.ALostCatalogCostsNothingWhenTheFloorHasPassedEverySealedFile`, which failed before.
