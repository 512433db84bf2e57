# A chunk of empty entries took a node past its memory

**Found by** a model review of the filler.

**How it showed.** A false chunk of 5 MiB could take 120 MiB before it was refused, in each thread of a snapshot sync or
a fill.

**Cause.** An empty entry is two bytes on the wire and 48 decoded, and a reply may pass its limit by the largest value.

**Fix.** The entries are counted against the request's limit before they are decoded.

**Test.** `NorIsAChunkOfMoreEntriesThanItsLimitHolds` in `tests/sync/filler_test.cc`.
