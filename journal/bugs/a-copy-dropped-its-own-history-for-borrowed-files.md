# A copy dropped its own history in favour of borrowed files

**Found by** a model developer, by reading, beside [another fix](borrowed-cold-files-counted-as-held.md). A test then reproduced it.

**How it showed.** A node ran on a copy of another's data directory, under another name or the same one. It deleted a range that it had set aside, since the original's cold folder had the same versions. The original could then prune the only files of them.

**Cause.** A second copy gives way to one that reads back, and nothing asked whose files those were.

**Fix.** Cold files count only if the folder has this node's name and its stamp is this directory's. The stamp is read then and there. The mover's last finding would not do, since ranges are joined before its first look.

**Test.** `BorrowedRanges.*` in `tests/sync/borrowed_ranges_test.cc`. Two of the three failed before the fix.

**Cost.** Such a copy keeps both until it has a cold folder of its own.
