# A rollback keeps the cache after a page was mended

**Found by** a model-labelled review, before any release had it.

**How it shows.** `Abort` kept the cache although a bad page had been met. By reading, rewinding could then name that page again, under a cached bucket whose chains differ from it. No wrong answer was seen.

**Cause.** A page that is mended at once is never listed as damage.

**Fix.** A shard that has mended a page bequeaths nothing.

**Test.** `BadPages.EmptyTheCacheAtTheNextRollback`.
