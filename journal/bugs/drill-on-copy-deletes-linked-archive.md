# A drill on a copy deleted the original's linked archive

**Found by** an independent model tester of the fixes to directories.

**How it showed.** A node's `archive` was a link to a volume. A restore into a copy of its directory deleted the
original's archive.

**Cause.** Only stores' folders named their [owner](../decisions/guarded-directories.md#whose-a-folder-is).

**Fix.** So do a linked or mounted archive and its stores, once they hold an engine's files. A directory that only an
earlier release has run on has no owners until its first start.

**Test.** `test_a_drill_on_a_copy_spares_the_originals_linked_archive` in `tests/e2e/test_last_copies.py`.
