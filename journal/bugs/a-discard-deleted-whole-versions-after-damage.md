# A discard deleted the whole versions that followed damage

**Found by** the author of these fixes, by reading.

**How it showed.** With two versions damaged in a log, a discard deleted the ten whole ones after them too.

**Cause.** Sealing stops at the first version that it cannot read.

**Fix.** Each later run of whole versions is sealed as a range of its own, and set aside.

Stores that cannot open at all were [mended later](a-discard-deleted-the-logs-of-stores-that-could-not-open.md).

**Test.** `Discard.WholeVersionsThatFollowDamageInTheLogsAreKept`.

**Cost.** A snapshot of the state for each run.
