# `CopyHistory` failed while set-aside history rejoined

**Found by** an independent model tester of the core.

**How it showed.** Just after a discard and a restore it gave `kInvalid`, and a second call succeeded.

**Cause.** The sealer took up the set-aside range while the filler fetched the same versions.

**Fix.** It first proves and joins what is set aside, as a node does.

**Test.** `Spans.CopyingTakesUpWhatWasSetAside`.

**Cost.** None.
