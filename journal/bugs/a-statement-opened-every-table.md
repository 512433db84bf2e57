# A statement opened every table

**Found by** a model's review of the reads from sealed files, before any release.

**How it showed.** With one old table lost, or on an absent cold volume, even the newest page of a statement in that shard would have failed.

**Cause.** The walk opened all the shard's tables as one stack, and read on past `since`. While the logs held everything, they hid the failure.

**Fix.** It opens one table at a time, newest first, and stops at its limit or at `since`.

**Test.** `WithoutLogs.RecentChangesNeedNoOlderTable`.
