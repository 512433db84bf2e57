# A commit that met a full disk deleted an archive that was the only copy

**Found by** an independent model tester of the operator's tools.

**How it showed.** A follower had filled in versions 0 to 2048 when their only holder was lost. Another program filled its disk, a
commit failed, and the follower deleted the archive to make room.

**Cause.** [An earlier fix](an-unattached-archive-was-the-only-copy.md) guarded the paths on which filling in itself fails, and not
the one on which a commit or a vote does.

**Fix.** The node asks the members what they hold, once a takeover time for as long as its disk is full. It deletes the archive only
on an answer to such a question, from a member that is not damaged, halted or being resynced. One that reaches above the floor is never deleted so.

**Test.** `History.AFullDiskKeepsWhatWasFetchedWhileItsOnlyHolderIsAway`.

**Cost.** Where an unfinished archive fills the disk, commits resume one takeover time later. With no holder, the node stays at
`disk_full` until it is given space. These answers carry ranges and no headers, which took [another fix](a-full-disk-took-an-archive-by-its-numbers.md).
