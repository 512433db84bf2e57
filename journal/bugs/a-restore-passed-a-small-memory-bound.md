# A restore passed a bound that was lower than the nodes'

**How it showed.** [An earlier fix](backup-passes-memory-bound.md) left it as a known issue. With `--memory 64MiB` and a snapshot at a version with 24 MB of values,
`restore` took 190 MiB and `backup create --data` took 88.

**Cause.** There were four. A file was read whole, and held twice, just to test its checksum. Nothing weighed a file before proving it. The restore kept its own copy of the
version's records while the engine committed another, and freed pages stayed resident. And opening any data directory read the last frame of each log whole, only to check it.

**Fix.** Checksums of files and of last frames are taken in pieces. The records move into the engine, whose cache shrinks to make room for them. `restore` and `backup verify`
weigh the files before they prove them, and exit as `invalid` with the memory that they need. The weight counts transactions too, since each costs about 240 bytes in hashes and lists however small it is.

The weighing is apart from the reading on purpose. Readers note any error as damage, and `create` acts on damage by cutting a backup short, so a lack of memory must never reach them.
A large file that fails its checksum is reported as damage in any memory.

| Peak, in MiB | 24 MB of values | 60 MB of values | 100,000 tiny writes |
|---|---|---|---|
| `restore` or `verify` refuses, with 64 | 19 | 20 | 19 |
| The memory that they name | 182 | 388 | 76 |
| `verify` with that | 110 | 248 | 39 |
| `restore` with that | 120 | 256 | 41 |
| `create --data` refuses, with 64 | 35 | 55 | 36 |

**A wrong turn.** At first `verify` always gave freed pages back at once, and so did a whole restore if any file passed 5 MiB. A model-labelled review measured that against 0.3.2 on
10 million accounts in 256 MiB: `verify` took 5.2 s of processor time for 2.3, with no large file at all, and a restore took 65 s for 28. Now it is done only when a file weighs over about a 36th of the memory.

**Not built.** Restoring any version in any memory. Records would have to be proved and written in pieces, and a dear block would still need its memory to be executed.
A restore that must execute one can be refused twice: first for its file, and then for its cost.

**Test.** `test_a_command_that_cannot_prove_a_version_names_the_memory_for_it`, `test_a_large_file_is_checked_for_damage_in_any_memory` and
`test_a_backup_that_cannot_hold_a_version_names_the_memory_for_it` in `tests/e2e/test_backup_bounds.py`.

**A later fix.** Opening a stopped node's data replays each shard's frames since its checkpoint, and held each whole, which passed the bound if large values crowded one shard. Both commands now refuse such a frame by its header, and ask for more memory.
`test_a_backup_of_a_version_that_crowds_one_shard_fits_any_memory` shows it.
