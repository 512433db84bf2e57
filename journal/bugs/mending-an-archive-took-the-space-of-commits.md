# Mending an archive took the space of commits

**How it showed.** A model-labelled review followed a crash in the middle of a drop, which leaves an unattached archive that lacks whole stores. The node fetched them again until the disk was full.

**Cause.** The repair checked the margin at most once, before it began, and not at all for an archive that already reached the floor.

**Fix.** It checks before every fetch. A whole archive that reaches the floor still needs no room to be attached.
A later review found that the repair of an attached archive had no check at all. It now has the same, unless the archive has a volume to itself.
A repair of the main stores that needs the archive's last version still mends the archive with no margin, since nothing commits until it ends.

**Tests.** `Backfill.MendingLeavesTheSpaceThatCommitsNeed` and `Backfill.SoDoesMendingAnAttachedArchive`.
