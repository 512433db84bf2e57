# `CopyHistory` copied nothing into an engine with a window

**Found by** an independent model tester of the core.

**How it showed.** With a window of a million versions it succeeded, and the floor stayed at 10.

**Cause.** It used a node's rule, by which an engine that prunes fills only gaps between versions that it holds.

**Fix.** It copies all that the window keeps.

**Test.** `Spans.AnEngineWithAWindowCopiesThatWindow`.

**Cost.** None.
