# A repair cut the whole files that followed a gap

**Found by** an independent model tester of repairs.

**How it showed.** A store lost one old file and its newest. The repair cut the log at the gap, and then could not fetch
one of the versions that it had cut. The network's only whole copy was gone. On a lone validator a mere start did it, if
the lost file began with an empty block.

**Cause.** A log with a short end counted as behind, whatever else it lacked, and a log that is behind is cut at its
last whole frame before the trouble.

**Fix.** A log with a gap is damaged. The gap is filled in place first, and only then is the end appended.

**Test.** `HardRepair.ALogWithAGapAndAShortEndKeepsTheFilesBetween`.

**Cost.** None.
