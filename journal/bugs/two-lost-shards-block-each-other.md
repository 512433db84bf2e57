# Damage in the main stores and in the archive blocked each other's repair

**Found by** an independent model tester of the fixes to history and backups.

**How it showed.** One shard was lost in the main stores and another in the archive. Either alone was mended locally.
Together they stranded the node.

**Cause.** The main stores needed the archive as their source, and the archive was mended only after them.

**Fix.** An archive that is needed as a source, and does not open, is mended first.

**Test.** `TheArchiveMendsTheVersionThatItEndsWith` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** None.
