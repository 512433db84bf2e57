# Old data directories take back a payment that was read before it was pinned

**Found by** an independent model tester of recent fixes.

**How it showed.** While pins cannot be written, reads and receipts show commits that are not acknowledged.

**Cause.** Only the acknowledgement waits for the pins. Reads go by the markers.

**Fix.** None has been tried. It is a known issue.

**Test.** `test_unpinned_reads.py`, which is expected to fail.
