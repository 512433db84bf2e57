# A trimmed older range was never mended

**Found by** independent model testers of sealed history. The journal had admitted it.

**How it showed.** A window ended within a node's older history, and a table or a shard's folder was lost. Most of the window stayed unreadable beside a whole peer.

**Cause.** The range stood on a snapshot from before its first version. The tables in between could be made only from records that had been pruned.

**Fix.** It fetches the shard at its present first version. The files below that go as usual, and the tables above it come from its own records.

**Test.** `tests/sync/trimmed_ranges_test.cc`.
