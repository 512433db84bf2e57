# Statistics crashed on a layout without logs

**How it showed.** A model-labelled review found it before any release. An engine on the RocksDB layout would crash when it was asked for statistics.

**Cause.** They had begun to measure every store's log, and such a layout's stores have none.

**Fix.** Those stores are passed over.

**Test.** `InEngineTest.TheEngineReportsOnIt`, in a build with the baselines.
