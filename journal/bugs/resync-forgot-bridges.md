# A resync put history below a gap out of reach

**Found by** a model review of the ranges.

**How it showed.** A node served the last copy of a range below a gap. A resync needed no `--last-copy`, since it deletes no such
range, but the node never served those versions again.

**Cause.** A discard cleared the bridges, and only a peer that still holds the range's last version can give another.

**Fix.** A range keeps its bridge while it is set aside. It is served once that proves it against a header that the node holds.

**Test.** `ABridgeOutlastsAResyncAndNeedsNoPeer` and `ABridgeIntoAnotherHistoryServesNothing` in `tests/sync/ranges_test.cc`.

**Cost.** The marker keeps up to 2 KiB for each such range.
