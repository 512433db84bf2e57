# A restore left part of the window unserved

**Found by** a model-made fuzzer of resyncs and restores, on 0.4.1. Release 0.4.0 has it too.

**How it showed.** A node with a window was restored from a backup whose snapshot lay near the window's lower end. In about half of its first starts,
the versions between the two stayed set aside for good, and were refused as `pruned`. No file was damaged.

**Cause.** There were two. A join divides each table that spans the snapshot's version, and made the lower part from the records of all that table's versions.
Retention keeps a table for as long as any version rests on it, but deletes records as soon as the window has passed them. And a window that moved during a join voided it,
which gave retention the time. Under steady commits, the second alone could have voided every try of a long join.

**Fix.** The lower part is copied from the table itself, and proved against a second reading of it. It gets a digest only if the original had one.
If the table is damaged, that part is listed as missing and mended like any lost file, so it no longer keeps the other 15 shards and the records from being served.
A change of ranges now takes on whatever retention trimmed while it ran.

**Tried first.** Falling back on the records for a damaged table. That left the range unserved when the table was lost and its first records were pruned, since only a served range fetches a new start.

**Test.** `Rejoining.ATableIsDividedThoughItsFirstRecordsArePruned`, `SuchATableComesBackIfItIsLost` and `AWindowThatMovesOnVoidsNoJoin`.
