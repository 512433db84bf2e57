# A resync changed a directory to the draft format

**Found by** an independent model tester of the core.

**How it showed.** With `draft_format` set on an existing directory, a resync made it a draft, which no later release
need open.

**Cause.** A discard wrote its empty marker from the options.

**Fix.** It keeps the draft format only if the directory had it.

**Test.** `ADiscardIsNoWayIntoTheDraftFormat` in `src/engine/engine_test.cc`.

**Cost.** None.
