# A plain read of an old value was not checked against the root

**Found by** a model review of the manual.

**How it showed.** A value that was already wrong when it was logged, with a matching digest in the key's next record, was
served by a plain read at that version, and listed in a statement. Only a proof refused it.

**Cause.** An old value was taken from the shard's log on the word of its checksums and that digest.

**Fix.** A value that comes from the log is now found by way of its path to the root, as for a proof. A statement does that for each
change, checks that the change was not there a version earlier, and proves the key absent before its first change. A failure
is reported as damage. A repair goes by checksums and so does not find such a record: the node refuses that version's
neighbouring keys until it is resynced, as it already did for proofs.

The search for a receipt still takes the cheap way (`Snapshot::Peek`), since the receipt that it finds is checked against its
header. It checks the root before it says `pruned`. Pages of the newest versions, transactions, streams and pages of the state were checked already.

**Test.** `src/engine/old_reads_test.cc`.

**Cost.** An old value, and each line of a statement, takes as many reads as an old proof. With 20,000 accounts and 200 versions, after a restart, 100 balances of version 1 took 6,117 disk reads
in place of 83, and a statement of 200 lines 6,390 in place of 1,789. So a long page of a statement ends after two seconds.

The sync tests read every key at every version, which took one of them from 11 s to 600 s. They now do that with `Peek`, which is the
read that they made before, and also `Get` the keys that they prove. The engine's own tests still `Get` every key.
