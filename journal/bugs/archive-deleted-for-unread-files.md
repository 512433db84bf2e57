# An archive is deleted for files that nobody has read

**Found by** its author and a model-labelled review, before any release had it.

**How it shows.** A node held an archive's versions in its own logs too, where they had rotted unnoticed. The import deleted the archive, which was the last good copy.

**Cause.** It asked only whether the engine knew of damage.

**Fix.** The engine first reads all its files back, as a peer does before a resync. That may take hours, so the import then checks that the archives are still the same.

**Test.** `ArchiveImport.OneStaysIfTheFilesThatCoverItHaveRottedUnnoticed`.
