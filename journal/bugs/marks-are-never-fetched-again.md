# Marks that are lost or withheld are never fetched again

**Found by** a model's audit of this journal.

**How it showed.** A node fills in history from a peer that gives no marks. It does not ask the honest peers that it meets later. Each value or proof of those versions then hashes its whole shard.

**Cause.** Marks only save time, so the filler asks once, and a lost file of them is given up.

**Still open.** No fix has been tried. No answer is wrong, and no version is lost.

**Test.** `Filler.MarksThatOnePeerWithheldComeFromAnother`, which is expected to fail.
