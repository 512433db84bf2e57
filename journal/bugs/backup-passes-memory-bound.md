# Backups and restores passed their memory bound

**Found by** an independent model tester of the operator's tools.

**How it showed.** A snapshot at a version with 24 MiB of values took 270 MiB, with `--memory 256MiB`. A restore
replayed blocks that were far too dear for its bound.

**Cause.** Writing a checked file made two copies of it, and reading it back made two more. The restore never looked at
a block's cost.

**Fix.** Checked files are written and read back through a buffer of 1 MiB, and the records are dropped before the
chunks are fetched. A restore exits as `invalid` at a block that it cannot hold, and can be resumed with more memory.

`backup create` also gives freed pages back at once, at some cost in time that was not measured. That case now takes
183 MiB.

A version's records arrive as one message, whose size is not known beforehand. Refusing every bound below the network's
would stop jobs that work, on ledgers whose blocks are small. So each request says how large a reply fits, the node withholds
a larger one, and `backup create` exits as `invalid` with the memory that it needs. Large blocks are fetched one at a time.
Nodes of 0.3.0 and earlier know neither rule.

**Test.** `test_a_snapshot_at_a_dear_version_fits_the_networks_memory`,
`test_a_backup_that_cannot_hold_a_version_names_the_memory_for_it` and
`test_a_restore_stops_at_a_block_that_its_memory_cannot_hold` in `tests/e2e/test_backup_bounds.py`.

**What remained** until [a later fix](a-restore-passed-a-small-memory-bound.md). `restore`, `backup verify` and `backup create --data` could still pass a bound that is lower than the nodes'. Refusing by the size of
the largest file was tried, with the rule that `create` uses. It held for `verify`. But for a version with 24 MB of values it asked for 182 MiB, and `restore`
then took 190, since it keeps the records beside the engine's own memory. `create --data` took 88 MiB of 64 before its refusal. It was dropped, since it stops
restores that finish today and still does not keep the bound. A fix has to read a version's records in pieces.
