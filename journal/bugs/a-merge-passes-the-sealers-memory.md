# A merge of tables with large values passes the sealer's share of memory

**Found by** a model's audit of this journal.

**How it showed.** The policy merges two tables with values of 4 MiB, though it reckons that they need more than the sealer's 8 MiB. No run has shown the process passing `--memory` for it.

**Cause.** Two tables are always merged, since a stack would otherwise grow without bound.

**Still open.** No fix has been tried. A loan would hold up large blocks for as long as the merge takes.

**Test.** `PolicyTest.EveryMergeFitsTheMemory`, which is expected to fail.
