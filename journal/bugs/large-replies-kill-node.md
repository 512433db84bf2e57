# Large replies got a node killed

**Found by.** An independent model tester of the gRPC port, in 0.3.0. The manual listed it as an exception to the bound.

**How it showed.** A 256 MiB node with a full cache was killed while it gave replies of 56 MiB, one after another.

**Cause.** A reply that was larger than its part ran alone, but beside the whole cache, and beside the freed pages of the
replies before it.

**Fix.** It borrows its memory, and the cache and the allocator give way ([the design](../decisions/headroom.md)).

**Test.** `test_the_cache_gives_way_to_the_largest_replies` in `tests/e2e/test_large_work.py`. An older test of readers,
which had been cut to three values of 4 MiB to pass, asks for seven again.

**Cost.** The cache may be cold afterwards.
