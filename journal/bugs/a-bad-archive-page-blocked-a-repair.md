# A bad page in the archive blocked a repair of the main stores

**Found by** an independent model tester of repairs.

**How it showed.** A node lost a shard, and its archive had a bad page of the same shard. Either alone was mended with
no peer. Together they stranded the node.

**Cause.** The archive was mended first only if it failed to open, and otherwise only after the main stores.

**Fix.** Damage that a repair meets in the archive is noted and mended, and the read is tried again.

**Test.** `HardRepair.TheArchiveMendsAPageThatARepairOfTheMainStoresNeeds`.

**Cost.** A repair reads the archive from one thread at a time.
