# A moved node could not mend a short log

**Found by** an independent model tester of the embedding interface.

**How it showed.** A directory was copied to a disk with larger sectors, and one log lacked its last four versions. The
node asked its peers for version 1, which they had pruned, and was stranded.

**Cause.** The four frames were appended with the new disk's padding, so the log ended at another position than the
marker's. That was taken for other contents.

**Fix.** The chained checksum decides, and the marker gets the new position. Frames that cannot be put back in place are
appended from the damage onwards before the whole store is given up.

**Test.** `MovedRepair` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** None.
