# A crash loop starves a distant stub

**Found by.** An independent model tester of agreement, as a lead, which a model developer reproduced.

**How it showed.** With a round trip of 300 ms to the stubs, and one validator restarted every second, nothing was acknowledged
for 12 s. At 160 ms the longest pause was under 3 s.

**Cause.** A validator keeps healers waiting for only 250 ms after it grants a term. The longer rest begins with the stub's first
bulletin, which is two round trips away, so the next start ends the term before it is won.

**Still open.** No fix was tried. A longer rest after each grant might let a stub whose claims keep failing shut the healers out.

**Test.** `DistantStub.ACrashLoopDoesNotStopTheLedger` in the simulation is expected to fail.
