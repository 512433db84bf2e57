# A yardstick for the main job

**The problem.** `bench` gave a rate and a p99, and nothing on why. The study that found bursts of background I/O behind the p99
had to patch probes into twenty files, and short runs on young states had flattered earlier figures. Each speed change must be judged
by where a block's time goes, whose I/O the disk is doing, and what the disk could give, on an aged state with retention on.

## How I/O gets its purpose

A scheduler of background I/O will need the same answer for each call, so this was chosen with that in mind.

| Option | Verdict |
|---|---|
| A view of the disk for each purpose, whose files inherit it | Wrong answers. A log's segments, the pages and the sealed files are each opened once, and read by commits, clients, the sealer and the scrub alike |
| An argument on every read and write | Right, but it must pass through every store's interface and every embedder's `Disk`, and none of them has a use for it |
| The thread's name | The sealer merges and seals under one name, upkeep prunes and scrubs, and the workers serve everyone |
| **A scope on the thread, which a pool's loop carries to its workers** | Chosen. One line where each kind of work begins, and none in the stores. Linux gives I/O its priority the same way |

It is the engine's only `thread_local`. The simulation's fibers share one thread, so they hold a scope across each switch.
The innermost scope counts. So a marker that the sealer writes is the marker's I/O, as it must be for a scheduler: commits wait for that lock.
Work with no scope is `other`, which is the safe side, since nothing will delay it. Backups, serving peers and the cold volume's own threads have no scope yet.

## How stages are timed

The pipeline tells an observer when a version ends a stage, and only the benchmark sets one. A node pays for a test of an empty function.
The benchmark keeps 28 bytes a block. Each stage runs from the end of the one before, so the six add up to the latency, and no wait can hide between them.

The disk's own rate is taken on the node's page files, since `fio`'s own file gave up to a fifth more. It is taken after the node has stopped.
