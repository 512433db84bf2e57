# A whole block with an old `after_version` held up its node

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** With 10,000 versions since, and reads of 0.5 ms, every submission at that node waited 27 s, and the
block failed. Each retry began again.

**Cause.** The node read those versions one at a time, in one task of its only thread for look-ups, and nothing stopped
the task.

**Fix.** Versions that it knows to be other requests' are not read at all. Small ones are read in runs. The search goes
in steps of 256 versions, and stops with its call. A block that has held up others for half a second is refused, and the
node remembers how far it got, by request id and content, so retries end the search. Letting others pass was rejected,
because a node keeps the order of its submissions.

**Test.** `Lookups.ALongSearchHoldsUpOthersOnlyBrieflyAndRetriesFinishIt` and
`Lookups.ARetryFindsItsBlockAmongManySmallVersions`.

**Cost.** On a busy node such a block may need several attempts.
