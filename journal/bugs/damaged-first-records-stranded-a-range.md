# Damaged first records stranded a whole range

**Found by** an independent model tester of a review's leads.

**How it showed.** Two bad sectors spoiled 7 versions. After a resync no command could read 292 more.

**Cause.** The starting snapshots are proved by the floor's records, and the discard gave up when it could not read them.

**Fix.** It writes them at the first version that it can read, and a backup begins there.

**Test.** `SetAside.DamageToItsFirstRecordsCostsNoLaterVersion`.
