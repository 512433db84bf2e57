# A hung cold volume blocks a start and a stop

**Found by** a model-labelled review, before any release had it.

**How it shows.** Under a FUSE mount that never answers, a node never started, and nor did any command that read its configuration. A running node did not end on SIGTERM.

**Cause.** Reading a path from the configuration resolved its links, which the simulated disk's hang never reached. Closing the engine joined the threads that call the volume.

**Fix.** `cold_path` is not resolved. The process owns those threads, and after closing the engine it waits five seconds for them, and then exits without them. The engine cannot detach them itself, since they use a disk that its caller owns. The kernel may still keep the stopped process, as it did when a second node on the same mount held the lock that its thread awaited.

An embedded engine still waited. On `NewRealDisk` it now makes those calls through a disk and a runtime of its own, which it leaves behind after five seconds (`ColdTier.AnEngineClosesWhileTheVolumeHangs`). It must wait for any other `Disk`, which its host may destroy as soon as it has closed.

**Test.** `test_cold_tier.py::test_a_node_starts_commits_and_stops_while_the_volume_hangs`.
