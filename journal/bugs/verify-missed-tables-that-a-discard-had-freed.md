# `verify` missed tables that a discard had freed

**Found by** an independent model tester of operators' tools, and by the simulation.

**How it showed.** After a good restore of a node that prunes, `verify` exited as `corrupt`, and the next start logged damage.

**Cause.** The discard deleted the tables below the range's new start, but the catalog still listed them, and the checks had another rule for what is needed.

**Fix.** Deleting, `verify` and the comparison of folders share one rule.

**Test.** `DamagedDiscard.TheTablesBelowAPrunedStartAreNotMissed`.
