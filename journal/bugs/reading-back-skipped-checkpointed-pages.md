# Reading back skipped pages that the last checkpoint needs

**Found by** an independent model tester of the core.

**How it showed.** A node vouched for a peer's resync and stopped, and `verify` then failed on a page. The next start mended it.

**Cause.** The scrub reads the pages that memory names, and memory forgets the page of a bucket that it has rewritten.

**Fix.** A read-back ends with a checkpoint of every shard, which names only pages that were read or written since. Listing the forgotten pages would have taken memory on the path of commits.

**Cost.** One checkpoint for each read-back.

A node that is short of space, or whose newest version awaits its certificate, takes none, since waiting could block the resync that would restore the quorum. It went on vouching at first. It now reads its last checkpoint's files of nodes, and checks the pages that only those name.

**Test.** `ReadingBack.*` in `tests/faults/mending_without_logs_test.cc`.
