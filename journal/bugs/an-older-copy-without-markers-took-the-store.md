# An older copy that had lost both markers took a newer directory's store

**Found by** an independent model tester of the operator's tools, as a lead.

**How it showed.** A data directory with stores in `storage.paths` was set aside, and an older copy with no markers was put in its
place. `resync` and `restore` went ahead, and rewrote the outside stores of the directory that had been set aside.

**Cause.** A [claim](an-older-copy-cuts-an-outside-store.md) was compared only with a marker. Without one the token was enough, and
an older copy has that too.

**Fix.** The directory's own ledger stores stand in for the marker. Every store is synced before a claim is raised, so the directory
that raised it has that version in each, and one that still does is enough. If none has a whole frame, as when all are outside, the
directory must have the owner's inode. The inode alone would refuse a directory that was rescued from a failing disk by copying.

**Test.** `test_an_older_copy_without_markers_leaves_the_newer_store` fails without the fix.
`test_the_newest_directory_keeps_its_store_without_markers` guards the other side.

**Cost.** The newest directory needs its `owner` deleted, as the message says, if it has lost its markers and the end of every
ledger store inside it that can be read, or has none and was copied. A copy without markers still passes if it has the claim's version
in a store, or has no ledger store and the owner's inode: nothing tells it from the owner.
