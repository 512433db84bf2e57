# A test of the given-up note passed by a draw

CI found it: `GivenUp.ItKeepsItsLedgerUntilTheNoteHasSynced` began to fail after a change that only added two reads
to a node whose disk is full.

**Cause.** The test was wrong. It refused one sync of the directory, cut the power at the next write of a marker, and
expected the old ledger. But the node tries again, the second sync succeeds, and it may then rightly give the ledger up.
Whether the marker's unsynced write outlasted the cut was a seeded draw. The logs before and after the change are the
same line for line up to the cut: before it the write was torn, and after it the write was whole. Our first guess, that
the new handling of a full disk had dropped the ledger early, was wrong.

**Replacement.** Every sync of the directory now fails for 10 s, in which no marker may be written at all, and the
ledger must stay. Then syncs succeed, the power goes at the marker's write, and the note must be there. Nothing depends
on a draw.

It fails when the note's sync and the two that a discard makes before its marker are taken out. With the note's alone
taken out the node is still safe, and `ANoteThatReportsSuccessOutlastsAPowerCutWhicheverStepFailedBefore` fails.

**Cost.** None: the program did not change.
