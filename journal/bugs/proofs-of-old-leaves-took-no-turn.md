# Proofs of old leaves took no turn

**Found by** a model's review of the horizons, before any release.

**How it showed.** With 256 consistency proofs under way, a node of 256 MiB peaked at 274 MiB. That build sealed more often than the default.

**Cause.** Only a read of a version below the horizon took a turn. But every old header is confirmed by a proof at the newest version, which decodes up to four pieces of records.

**Fix.** A proof takes a turn whenever its oldest leaf is sealed and not in memory. Two like runs then peaked at 227 and 240 MiB, and 0.3.2 at 198 MiB. On that overloaded machine the proofs took about eight times as long as from 0.3.2's logs, with or without turns.

**Test.** `WithoutLogs.ProofsOfOldLeavesTakeTurnsEvenAtTheNewestVersion`.
