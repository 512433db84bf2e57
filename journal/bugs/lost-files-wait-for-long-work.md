# Lost sealed files wait for the sealer's long work

**Found by** a model's audit of this journal.

**How it showed.** While a merge or a snapshot runs, no lost file is made again, fetched records are not served, and no expired file is dropped. A rollback or a restart begins that work again.

**Cause.** Only sealing and the raising of horizons run beside long work, since the other steps may retire its inputs.

**Fix.** Mending and dropping now run every ten seconds beside long work. A merge or a snapshot whose inputs have gone meanwhile is simply not published. Work that may hold the last way to some data, such as making a table again, names its inputs, and none of those is dropped.
Files are still made again one at a time.

**Cost.** While a file is made again beside a merge, it and sealing each have half their usual memory.

**Test.** `FetchedRecordsAreServedWhileASnapshotIsWritten`, which failed before, and the two after it in `tests/faults/mending_without_logs_test.cc`.
