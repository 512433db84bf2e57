# A merge of tables with large values passes the sealer's share of memory

**Found by** a model's audit of this journal.

**How it showed.** The policy merges two tables with values of 4 MiB, though it reckons that they need more than the sealer's 8 MiB. No run has shown the process passing `--memory` for it.

**Cause.** Two tables are always merged, since a stack would otherwise grow without bound.

**Fix.** An entry of over 64 KiB has a piece of its own, which a merge now copies as it is stored, 64 KiB at a time. The proof sums the piece's label and hash on both sides. A loan would have held up large blocks for as long as the merge took.

**Test.** `PolicyTest.EveryMergeFitsTheMemory`, which failed before. `SealingTest.AMergeOfLargeKeysAndValuesTakesLittleMemory` measures the heap, and failed while the proof still decoded the entries.
