# `retain_size` pruned history that fitted

**Found by** an independent model tester of upgrades and restores, and by two others.

**How it showed.** A restore made a node with 15.6 MiB of history prune under a limit of 20 MiB. Two resyncs made one with a large state prune everything.

**Cause.** Every listed file counted: copies that were set aside, and the snapshots that each range starts from.

**Fix.** Only the served ranges count, each from its own first version, and without its first and newest snapshots.

**Test.** `Discard.NeitherCopiesNorStartsCountTowardsTheRetainedSize`.

**Cost.** The disk holds those files beyond `retain_size`, until the floor passes them.
