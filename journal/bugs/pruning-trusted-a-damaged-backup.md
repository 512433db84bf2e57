# A node pruned versions whose backup was known to be damaged

**Found by** a tester who read what the note of a backup claims.

**How it showed.** With `prune_only_backed_up`, a run of `create` met a spoiled chunk in the oldest snapshot, warned, and took a new one. Its note still told
the node that every version from 0 on was saved. The node pruned them, and no backup could restore them.

**Cause.** The note's first version came from a listing, which goes by the files' names.

**Fix.** `create` and `verify` withdraw the note's claim as soon as they meet damage. A later run claims versions that it has not read back only if the last note did.
So pruning waits, and the log asks for a run with `--since`, which reads those versions back or saves them again. Damage that no command has met still goes unseen.

**Test.** `test_nothing_goes_whose_backup_was_found_damaged`.
