# A node that was syncing again still said `disk_full`

**Found by** a model tester on real processes, in 0.3.2.

**How it showed.** A follower's disk filled during a snapshot and was given room. It stored 12 MB more, and said `disk_full` all the while.

**Cause.** The last failure was forgotten only by a node that was committing blocks, which comes after the whole snapshot.

**Fix.** A chunk that the present attempt has stored ends the state. An attempt that fails for lack of space clears its meter, so that its
chunks do not count for the next one.

**Test.** `Leases.ANodeThatFetchesAgainNoLongerSaysThatItsDiskIsFull` in the simulation, with the mutant `stored-chunk-ends-disk-full`.
