# The first payments after rules were switched on had no time

**Found by** a model-labelled review, on real processes.

**How it showed.** The block after the change had no tick, so its entries in a statement had no time, and `version-at` dated it 1970.

**Cause.** The node that admits a submission says whether the ledger keeps time, and looked again only once a header named new validators. The test made one payment before it checked for a tick.

**Fix.** After the first change, the stub goes by the handover's rules too. That also covers submissions that waited through the change.

**Test.** `RulesInTheState.AChangeSwitchesThemOnAndTheNextHasNoTick` now checks the first payment.
