# A lost table and checkpoint stranded a node

**Found by** a model-made fuzzer of resyncs and restores, on 0.4.1. Release 0.4.0 has it too.

**How it showed.** A stopped node lost one shard's checkpoint and one of that shard's sealed tables. It was then `stranded` beside three peers that held everything. Either loss alone was mended.

**Cause.** With no checkpoint, a start rebuilds the shard from its tables. Damage in a sealed file was always left to the sealer, so that commits need not pause.
But the sealer starts after the stores, so the repair was told of no damage and did nothing. The tests lost whole folders or spoiled pages, which show damage outside sealed files too.

**Fix.** Whatever damage keeps the state from starting is the repair's to mend, in whichever file it lies.

**Test.** `LostTogether.AnyTwoAreMended` loses each of the 190 pairs of 20 kinds of file, and `SoAreMany` 60 larger sets, with and without snapshots and a window.
