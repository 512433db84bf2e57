# A lost catalog gave one range another's files

**Found by** a model review, with random orders of resyncs, bridges and lost catalogs. About one walk in ten failed.

**How it showed.** Every sealed file was whole, but the node reported lost history, `verify` failed, and a range could not be served again
without a peer that held it.

**Cause.** Ranges that overlap are of one history, so a file suited several, and the first took more than it needed. A snapshot at a
pruned floor was not recognised, since no other file ends there. A range that was set aside with no start was listed as having one.

**Fix.** Ranges choose from the lowest up, and take the files that reach least far beyond their start. Spare snapshots are given out last.
Records vouch for a start that lies within them. A start that is not there is not listed for a range that is set aside.

**Test.** `ALostCatalogGivesRangesThatOverlapTheirOwnFiles`, `ALostCatalogFindsTheStartOfARangeThatWasPruned` and
`NoOrderOfStepsLosesOrMisreadsAVersion` in `tests/sync/ranges_test.cc`.

**Cost.** None.
