# A request was traced by another request's receipt

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** A request began with a repeat of a numbered payment, and went on with an unnumbered one. Across a
change of term one call paid twice, and two senders were both acknowledged for one payment. With no fault at all, such a
request lost its `replayed` and `conflict` marks.

**Cause.** The node asked whose its first receipt was, and gave every transaction that answer. By then the receipt of a
repeat had been replaced by the original's, which is in another request.

**Fix.** A request is traced by the place that the stub gave it. Each repeat is traced by its own original, and a
conflict stays one, whatever else the request holds.

**Test.** In `tests/sim/senders_test.cc`: `ARequestThatBeginsWithARepeatRunsOnceAcrossTerms`,
`AnIdenticalBlockThatReplacesALostOneIsNotTakenForIt` and `AnUnnumberedTransactionHidesNoReplayOrConflictBesideIt`. The
simulation's clients never mixed the two kinds. In half of its seeds, by blocks of 250, two of them now do. They take
the place of other clients: added on top, they saturated a run with 64 KiB of memory, in which a node that was behind
could never gain.
