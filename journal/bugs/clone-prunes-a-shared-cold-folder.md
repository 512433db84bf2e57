# A clone prunes the cold folder of the node that it was copied from

**Found by** a model-labelled review, before any release had it.

**How it shows.** A copy of a machine, started with a shorter retention and the same cold volume, deleted files that the running node still listed.

**Cause.** The folder's stamp counted only moves, which may be months apart. Until the next one, every copy of the data directory passed for the owner.

**Fix.** A node that has committed makes a move of no files, once a minute at most. So only progress is compared, as for stores outside the data directory. A fresher copy is [now shut out too](a-copy-at-the-same-path-pruned-the-cold-folder.md).

A lock lost: it holds a descriptor, so the volume could not be unmounted, and a lock on a directory does not reach other hosts over NFS. Watching for a rival before deleting lost too, since every start would wait minutes to free a full cold volume.

**Test.** `ColdTier.ACloneThatTheNodeHasLeftBehindDeletesNothingThoughNoFileHasMovedSince`.
