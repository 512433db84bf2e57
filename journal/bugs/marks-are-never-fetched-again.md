# Marks that are lost or withheld are never fetched again

**Found by** a model's audit of this journal.

**How it showed.** A node fills in history from a peer that gives no marks. It does not ask the honest peers that it meets later. Each value or proof of those versions then hashes its whole shard.

**Cause.** Marks only save time, so the filler asks once, and a lost file of them is given up.

**Fix.** The engine lists the sealed versions that have no marks, unless it has under 8,192 keys. The filler fetches them, and proves them by the node's own records. It no longer stores a file in which some versions have none, since that would hide them.

**Cost.** Nobody has the marks of a ledger's small beginnings, so a node goes on asking, ever less often.

**Test.** `Filler.MarksThatOnePeerWithheldComeFromAnother`, which failed before, and `tests/e2e/test_lost_marks.py`.
