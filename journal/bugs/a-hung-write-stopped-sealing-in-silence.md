# A hung write stopped sealing in silence

**How it showed.** With a write to a sealed file held, commits went on and the logs grew, and the log said nothing.

**Cause.** Only the sealer's own thread reported on sealing, and only on errors. A call that never returns has none.

**Fix.** The upkeep's thread looks at the first unsealed version once a second. If that has stayed the same for five intervals of sealing, and at least 5 s,
it warns, and again each time that the wait has doubled. Timing each call to the disk would name the file, but miss a hung read, catalog or loan.

At first it also warned on a node that was waiting for space, which the simulation refused. It is now silent after an error or a lack of room, until the next try.

**Test.** `test_a_node_tells_of_a_hung_write`.

**What is left.** `status` shows only that `sealed_version` stands still.
