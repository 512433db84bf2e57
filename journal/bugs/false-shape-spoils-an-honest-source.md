# A false shape spoilt an honest source

**Found by** a model review of the filler, before its release.

**How it showed.** A node filled in a small ledger from a peer that called some leaves inner nodes, which nothing can
refute. Its reads were right, but every node that later filled in from it dropped it as a liar, for good.

**Cause.** The filler demanded that an excerpt's shard roots equal those that the same source proves with their entries.
Where two files meet, they come from different files, which may have had different sources.

**Fix.** The proved roots replace the excerpt's.

**Test.** `LeavesThatAreCalledInnerNodesChangeNoAnswerAndSpoilNoSource` in `tests/sync/filler_test.cc`.
