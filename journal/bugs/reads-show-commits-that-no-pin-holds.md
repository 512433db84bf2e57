# Old data directories take back a payment that was read before it was pinned

**Found by** an independent model tester of recent fixes.

**How it showed.** While pins cannot be written, reads and receipts show commits that are not acknowledged.

**Cause.** Only the acknowledgement waits for the pins. Reads go by the markers.

**Fix.** Reads, receipts and streams show no version until the node knows that a quorum's pins hold it. [The decision](../decisions/reads-and-failing-pins.md) has the options and the costs.

**Tests.** `tests/sim/pinned_reads_test.cc`, `test_unpinned_reads.py` and `ReaderModel`.
