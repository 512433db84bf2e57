# Blocks of ended terms stopped all commits

**Found by** an independent model tester of agreement.

**How it showed.** After restarts under large blocks, or over thin links, every member was serving and one ordered
version never committed.

**Cause.** Blocks that do not yet follow a node's tip wait in a bounded set. Those of ended terms stayed until their
version committed, and the lowest version was evicted first. That was the live term's next block, on arrival and at
every fetch. It had no certificate, so no history could supply it.

**Fix.** Blocks that lead to the stub's head, to the newest certificate or to the last arrival are evicted only after
all others. What a stub has outstanding fits in the bound, so it always stays.

**Test.** `Chain.BlocksOfEndedTermsDoNotCrowdOutTheLiveTerms` and
`Chain.ALargeBlockIsKeptBesideAnEndedTermsWhicheverHashIsLower`, which force both orders.
