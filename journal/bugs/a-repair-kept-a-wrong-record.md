# A repair kept a wrong record whose checksums held

**Found by** a test that forges a logged value. It was a known issue.

**How it showed.** Reads of that value were refused as `corrupt`, even after a repair that reported success.

**Cause.** The repair kept every frame whose checksums held.

**Fix.** Damage that names a shard and no file was shown by a root. That shard's log is now made again from the write sets, if they can all be read.

**Cost.** Such a repair applies every version since the horizon again.

**Test.** `OldReads.ARepairPutsItRight`.
