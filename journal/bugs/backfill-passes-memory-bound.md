# Filling in one large block passed `--memory`

**Found by** an independent model tester of state and sync.

**How it showed.** A follower with 512 MiB served ordinary load while it filled in a block of 700,000 tiny puts, and peaked at about 630 MiB.

**Cause.** The block asked the archive's engine for room, which has only an eighth of the memory. The main engine kept its whole cache.

**Fix.** A large block of older history borrows its cost from the node's one budget until it has committed, and the main cache gives way to it. Large
blocks are fetched one at a time.

**Test.** `test_filling_in.py::test_the_cache_gives_way_to_a_large_block_of_older_history`.

**Cost.** Such a block empties the cache, and other large work waits for it.
