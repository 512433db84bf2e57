# Opening a restore rewrote a confirmed chunk

**Found by** an independent model tester of joining nodes.

**How it showed.** The power failed during `Engine::Open`, and one of 16 chunks that `WriteChunk` had confirmed was gone.

**Cause.** Each opening wrote every shard's last chunk again in place, in case it was only in cache.

**Fix.** A chunk is confirmed only once a page after it is synced too. A chunk that anything follows is never written again. A copy of the chunk further on would not do, since a torn original hides what follows it.

**Test.** `RestoredChunks.AreNotWrittenAgainOnceTheyAreConfirmed`.

**Cost.** A second sync for each chunk, and 4 KiB in each loaded base. Release 0.4.0 takes that page for a torn chunk, and cuts it off.
