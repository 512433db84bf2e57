# A duplicate took a floor's records with it

**Found by** the model-based test, in two of ten reruns of a seed of CI. The second half was found by reading.

**How it showed.** A node had pruned, filled in again from version 260, lost both markers and been resynced. It then served its history from 260, but answered "version 260 was restored without its records". It had held them before.

**Cause.** Two ranges that began at 260 were set aside, and only the shorter had that version's records. The longer was served again, and the shorter was dropped as a duplicate, since a floor counts as held without its records. In the other order, the longer was cut to begin above a served copy that lacked them.

**Fix.** Before a duplicate goes, it gives its first records to a served floor that lacks them. If they share a file with other versions, or the floor is the node's own, it stays set aside, where a backup can read it. A range is cut only to a served copy that has its first records.

**Wrong guess.** [An earlier fix](a-resync-without-markers-served-a-version-without-records.md) of the same message mended only the guess of the floor.

**Test.** `Ranges.OfTwoCopiesTheFirstRecordsSurviveThoughTheServedOneLacksThem`. Each half of the fix is needed for one of its orders.

**Cost.** A duplicate that must stay keeps its space until retention or `history drop` takes it.
