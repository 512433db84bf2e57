# A false excerpt took a node past its memory

**Found by** a model review of the filler, before its release.

**How it showed.** A lying peer's reply of a few kilobytes could unfold to several times `--memory` before anything
proved it. A merely malformed one borrowed ever more, and so emptied the cache.

**Cause.** The decoder's limit counted a piece's plain bytes, and was the engine's whole memory. It did not count the
columns, 64 bytes for each key, or a buffer's growth, and was checked only after each append. A list of empty pieces or
shard roots took eight times its size. Every thread could also hold a large reply while it waited for its loan.

**Fix.** The decoder counts memory before it takes it, against the loan. That is at most three fifths of `--memory`,
which holds the seven copies of a value in the largest block for that memory. Only a lack of memory leads to a larger
loan. Lists are counted before they are decoded, one thread at a time keeps a large reply, and every large leaf is
hashed where it lies.

**Test.** `EachWayToUnfoldCountsAgainstTheMemory` in `src/sealed/records/records_test.cc`, and in
`tests/sync/filler_test.cc`, `AFalsePieceBorrowsOnlyWhatItMayAndAMalformedOneNothing`,
`RepliesOfTooManyPartsAreNotDecoded` and `OnlyOneWorkerKeepsALargeReply`.
