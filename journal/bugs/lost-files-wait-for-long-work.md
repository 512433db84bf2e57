# Lost sealed files wait for the sealer's long work

**Found by** a model's audit of this journal.

**How it showed.** While a merge or a snapshot runs, no lost file is made again, fetched records are not served, and no expired file is dropped. A rollback or a restart begins that work again.

**Cause.** Only sealing and the raising of horizons run beside long work, since the other steps may retire its inputs.

**Still open.** No fix has been tried. Those steps would have to spare the inputs of the work under way.

**Test.** `FetchedRecordsAreServedWhileASnapshotIsWritten`, expected to fail, in `tests/faults/mending_without_logs_test.cc`.
