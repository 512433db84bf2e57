# One failure stopped sealing for the length of a merge

**How it showed.** A model-labelled reading of the code found it. While a merge or a snapshot ran, one failed write of a sealed file ended all sealing until that work was done, which can take hours. The logs grew meanwhile.

**Cause.** The loop that seals beside long work left at its first error, to let the step be tried again in its own turn. That turn came only after the work.

**Fix.** The loop stays, and tries again ever less often. It may now also take workers if the long work has none, so a merge that began on a quiet ledger no longer holds sealing to one thread.

**Test.** `Horizons.TheyRiseAgainAfterAFailureBesideALongMerge`.
