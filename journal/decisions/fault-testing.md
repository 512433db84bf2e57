# Fault testing

## One model, as a layer

The fault model had to run over memory for sweeps and over real files in a node. Two
implementations would drift apart, so it is one layer over any disk. The disk underneath holds what
the cache would show, and the layer keeps an undo record of whatever is not yet durable. A power
cut applies a seeded part of that record to the disk underneath. The same unit tests run over both.

The other design, reasoned about and not built, holds unsynced writes in the layer and lets them
down at a sync. Then killing a real process would lose them, which is a power cut and not a kill,
and every read would have to merge the two. The cost of the undo design is a read before each
overwrite, and that a killed process takes its undo record with it.

A removed file comes back from an open handle, so the layer keeps no hidden files that a node could
trip over.

## Fibers, so that sweeps see real concurrency

"The Nth disk operation" means nothing when 22 threads race. The engine's threads therefore run as
fibers in a seeded order, and each disk operation takes a seeded virtual time. One seed fixes the
order, so a sweep strikes every operation of that schedule exactly once, and another seed gives
another schedule. A crash point with all five checks takes about 12 ms. Fibers switch only where
they block, so data races are left to the thread sanitizer on real threads.

## A wrong guess: that coming back is enough

The first mutation run left alive a checkpoint that does not wait for its commit. The test did
produce a checkpoint ahead of the marker. Recovery then found it, rebuilt the shard from its log,
and passed all five checks. Self-repair would have hidden any missing sync in the pages. The rig
now fails a run in which the engine reports damage, unless the test has damaged the files itself.

The same run showed that nothing tested the order in which recovery rewrites the marker's copies,
the sync of a copy's name, or the root comparison when a shard and the Merkle store are wrong
together. Each now has a test.

## What the tests found

No single crash, kill or failed operation in a commit or a recovery broke a promise. The bugs were in
repair, in reading history, and where several faults met.

| Found by | Bug | Fix |
|---|---|---|
| Gap 22 | A damaged segment label in a shard was reported for ever and never mended | Repair rewrites labels |
| Gap 13 | An old copy of a store ended in an abandoned version, which repair kept. A shard then stayed broken, and the Merkle store was rebuilt with a wrong frame in it | Repair checks the frames that it keeps |
| Repair sweeps | A repair writes below the marker, so "marker last" does not cover it. Once interrupted, it left a hole that the next recovery could not see | The marker notes a repair before it starts |
| Repair sweeps | Bytes from a repair whose sync had failed read back whole, and the next try trusted them | The log overwrites them with zeros, and a repair writes whole frames |
| Long runs | One copy of the marker was in doubt after a crash, and a read of the other failed by chance. Recovery overwrote the unread one first, and a power cut left neither valid | Recovery reads a copy twice, and never overwrites an unreadable one in place |
| Log on real threads | A search that pruning overtook reported damage | It reports the version as pruned |
| Gap 34 | An old version was read and proved from a store of another history, whose tip happened to agree | Old reads and `verify` compare the logged roots with the header |
