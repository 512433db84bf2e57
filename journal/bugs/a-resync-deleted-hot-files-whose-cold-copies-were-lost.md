# A resync deleted hot files whose cold copies were lost

**Found by** a model's review of the design, and reproduced by an independent model tester.

**How it showed.** The cold volume died in the middle of a move, and a resync then deleted the hot originals.

**Cause.** The listed files moved to the range that was set aside, and the retired ones stayed in the live range, where they had no cover to wait for.

**Fix.** In every change of the catalog, a retired file moves with its cover.

**Test.** `Discard.ARetiredFileStaysInTheRangeOfItsCover`.
