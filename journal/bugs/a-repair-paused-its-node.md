# A repair paused its node

**Found by** the project's own measurements.

**How it showed.** One bad sector in an old version's records stopped a node's commits and answers until a peer had supplied that version, and emptied its cache.

**Cause.** Every repair of a log was a step of recovery, which closes the stores.

**Fix.** A serving node first tries `RepairBesideCommits`. It rewrites frames of the five ledger stores that fail their checksums and lie between whole ones, under the same note in the marker as a recovery's repair.
Whatever it leaves, and damage that comes back, goes to that repair as before. The write holds the marker's lock, since a failed sync may drop a commit's bytes in the same file, and must latch before that commit's marker.

**Still open,** as "A repair of the state pauses its node". The state's repair discards a shard's pages and checkpoint, and may cut and replay its log, under a tree whose chains name positions in it. That needs a second tree built beside commits,
which [is the obstacle after a mass delete](../decisions/mass-delete.md) too. It was not built. A lost file, or damage at a log's very end, still needs a recovery, since commits would append after it.

**Test.** `test_a_node_answers_while_it_repairs_an_old_version`, and `LiveRepairSweep`, which fails each step beside a commit. `test_a_node_answers_while_it_repairs_its_state` is expected to fail.

**Cost.** Two writes of the marker for each frame, and a commit may wait for one frame's sync. Pruning waits for the repair.
