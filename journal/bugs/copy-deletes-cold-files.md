# A copy of a node deletes the original's cold files

**Found by** a model-labelled review, before any release had it.

**How it shows.** A node that was seeded with a copy of another's data directory, and had a window, deleted the other's cold files, even with no `cold_path` of its own. A node that lost its catalog did the same to whichever folder it found, a later image's included. With the volume unmounted, it called its cold files lost.

**Cause.** The stamp told a later copy from an earlier one, but not two that had made the same moves. Only the catalog knew the folder, so a node without one guessed, and believed the stamp that it found.

**Fix.** The folder's name holds its owner's name and a checksum of its data directory's path, and nobody else changes it. The overall marker repeats the folder and its moves, so the search is gone, and a lost catalog waits for the volume.

**Test.** `ColdTier.AnotherNodeWithACopyOfTheDataDeletesNothingThere`, `AnOlderImageChangesNothingThere` and `ALostCatalogWaitsForTheVolume`.
