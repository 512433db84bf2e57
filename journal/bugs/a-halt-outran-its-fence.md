# A halt outran the node's own fence

**Found by** a model's reading of the change to fences. A model developer reproduced it in the simulation.

**How it showed.** A validator that held a given-up version returned after a later revival, and halted as `contradicted`. After a
power cut it was still halted, and had no fence that voids its version. Peers and `permit` would then count that version, which is how
[such a history came back](later-fence-revives-given-up-history.md).

**Cause.** Two threads wrote the halt record and the fence, in either order. A node that starts as halted compares nothing, so it never
made the fence again.

**Fix.** A contradiction's record waits for the fence. If the disk refuses the fence, the halt is recorded all the same, since it needs
no space. The next start then makes the fence from the record, if that shows a later era's certificate against this very commit point.

**What remains.** It takes a disk that refuses the fence, a restart before there is space, and a record without that proof. A fence is
not made on less, since a false one would spread and halt the network.

**Test.** `Fence.ANodeCallsItselfContradictedOnlyOnceItsOwnFenceIsDurable` and
`Fence.ANodeThatHadNoSpaceForItsOwnFenceHaltsAndMakesItAtItsNextStart` in the simulation.

**Cost.** Such a node is `halting` for one more synced write.
