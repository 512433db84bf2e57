# A halt outran the node's own fence

**Found by** a model's reading of the change to fences. A model developer reproduced it in the simulation.

**How it showed.** A validator that held a given-up version returned after a later revival, and halted as `contradicted`. After a
power cut it was still halted, and had no fence that voids its version. Peers and `permit` would then count that version, which is how
[such a history came back](later-fence-revives-given-up-history.md).

**Cause.** Two threads wrote the halt record and the fence, in either order. A node that starts as halted compares nothing, so it never
made the fence again.

**Fix.** A contradiction's record waits for the fence. If the disk refuses the fence, the halt is recorded all the same, since it needs
no space. The next start then makes the fence from the record, if that shows a later era's certificate against this very commit point.

**What remained.** It took a disk that refuses the fence, a restart before there is space, and a record without that proof. That is the usual record of a node
that a fence convicts, or that differs at an earlier version than its last. A fence is not made on less, since a false one would spread and halt the network.

**The second fix.** The record carries the fence, so one write keeps both. A start, `permit`, a backup and a restore read it there, in the second place, or in the request of a resync that lifted the halt.
`halt clear` fails until the fence has its own file, and a resync that finds no durable fence forgets the commit point instead.

| Option | Result |
|---|---|
| Record no halt until the fence is durable | A restart would then forget both |
| Set space aside for the fence | It would not help a disk that refuses the file for another cause, when the halt goes to the second place |
| **Put the fence in the record** | Chosen. 0.4.1 finds such a record unreadable, and stays halted. It is written before it is named, since a crash could leave the name alone |

If neither place takes a byte of data, nothing can be kept. The node is then as one that has not returned yet, and its log says that it is still halting.
The proof from an old record is still read, for halts that 0.4.1 left.

**Test.** `Fence.ANodeCallsItselfContradictedOnlyOnceItsOwnFenceIsDurable` and
`Fence.ANodeThatHadNoSpaceForItsOwnFenceHaltsAndMakesItAtItsNextStart` in the simulation. For the second fix, `Fence.AHaltCarriesTheFenceThatTheDiskRefused` and the next two.

**Cost.** Such a node is `halting` for one more synced write.
