# Mending an archive took the space of commits

**How it showed.** A model-labelled review followed a crash in the middle of a drop, which leaves an unattached archive that lacks whole stores. The node fetched them again until the disk was full.

**Cause.** The repair checked the margin at most once, before it began, and not at all for an archive that already reached the floor.

**Fix.** It checks before every fetch. A whole archive that reaches the floor still needs no room to be attached.

**Test.** `Backfill.MendingLeavesTheSpaceThatCommitsNeed`.
