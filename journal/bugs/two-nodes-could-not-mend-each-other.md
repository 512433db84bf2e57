# Two nodes that had lost different records could not mend each other

**Found by** a model's review of mending without logs, before any release.

**How it showed.** Each held all that the other lacked, and each refused the other's requests for ever.

**Cause.** A peer proved each batch against the asker's commit point, which takes accumulator nodes from its later files. It also read the header and shard roots before the batch from its earlier file.

**Fix.** Batches are proved against the lost file's last header, whose hash the catalog has. What precedes a file is taken from its own start.

**Test.** `ChangedValidators.TwoNodesThatLostDifferentRecordsMendEachOther`, which also has changes of validators and a peer of another history.
