# A retry with many client names wedged a node

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** A request of 80,000 payments, each under its own name, was sent again. The node worked on it for
minutes after the caller had gone, held up all other retries, and ignored SIGTERM.

**Cause.** The original's version was read and scanned once for each name, in one task that nothing stopped.

**Fix.** One reading of a version settles every duplicate whose original it holds. Each version is one step. Searches
take turns by steps, and end with their call.

**Test.** `Lookups.ARetryWithManyNamesReadsItsVersionOnce`.
