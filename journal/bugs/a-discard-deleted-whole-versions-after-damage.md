# A discard deleted the whole versions that followed damage

**Found by** the author of these fixes, by reading.

**How it showed.** With two versions damaged in a log, a discard deleted the ten whole ones after them too.

**Cause.** Sealing stops at the first version that it cannot read.

**Fix.** Each later run of whole versions is sealed as a range of its own, and set aside.

**Still open.** Stores that cannot open at all, as with no marker or without a shard, seal nothing, since sealing needs every shard's roots. Their unsealed records go, and so does the state of a shard whose base is lost.

**Test.** `Discard.WholeVersionsThatFollowDamageInTheLogsAreKept`. `Discard.WholeLogsOutlastTheMarker` is expected to fail.

**Cost.** A snapshot of the state for each run.
