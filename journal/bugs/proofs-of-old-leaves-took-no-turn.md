# Proofs of old leaves took no turn

**Found by** a model's review of the horizons, before any release.

**How it showed.** With 256 consistency proofs under way, a node of 256 MiB grew from 76 to 219 MiB. With a full cache it would have passed its bound.

**Cause.** Only a read of a version below the horizon took a turn. But every old header is confirmed by a proof at the newest version, which decodes up to four pieces of records.

**Fix.** A proof takes a turn whenever its oldest leaf is sealed and not in memory.

**Test.** `WithoutLogs.ProofsOfOldLeavesTakeTurnsEvenAtTheNewestVersion`.
