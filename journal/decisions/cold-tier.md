# The cold tier

**The problem.** Seven years at peak take an estimated 750 TB of sealed files (from a throwaway encoder), which nobody would keep on flash. The cheap volume may be a
network mount, which can hang for ever or be missing at boot. None of the options below was timed, and no real network mount was tried.

| Question | Chosen | Not chosen |
|---|---|---|
| How a caller leaves a hung call | Helper threads that own their buffers. After one call is abandoned, all fail at once until it ends | A timeout on each call lets every reader, rollback and scrub wait its 5 s, and lets a late write overtake a newer one |
| Who copies | A thread for each round, with the sealer only publishing | On the sealer's thread, one finished stack of 125 GB would stop sealing for twenty minutes at 100 MB/s |
| Open files | Each read opens the file again | Kept descriptors fail for ever after a remount, which looks like damage, and keep the volume from being unmounted |
| Absent or lost | A failure counts only if the folder answers and a second try fails too. Making the folder again declares it lost, as for a store | A command, or a timeout, after which files are fetched again |
| Whose folder | A random name that also holds the node's name and path, recorded in the catalog and the marker | A random name alone, which [a copy inherits](../bugs/copy-deletes-cold-files.md). The data directory's path alone, as in a store's stamp. All hosts of a network tend to have the same path, and a network mount is shared |
| The stamp | The count of moves, and a random number | The catalog's sequence number, as first designed. An older image keeps sealing, so its number soon passes the stamp's |
| The copy's identity | A new one, with the content's sectors sealed again | The same one would have to be both listed and retired |

Execution reads the stack at the logs' horizon, so that never moves. A key's history first opened all its tables, which made a recent statement depend on the cold
volume. It now opens a cold table only when it gets that far.

**What is left.** Cold files never merge, so a small `hot_versions` leaves many small files. A discard leaves the old folder for the operator.
