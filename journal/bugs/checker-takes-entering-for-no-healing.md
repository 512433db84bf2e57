# The checker took entering an epoch for a failure to heal

**Found by** a model-labelled review, before any release had it.

**How it showed.** One of six runs of the chaos test that changes members failed with `v3 takes part in term 64, but started after a stub held term 64`.
That term's epoch had ended, and the ordering stub was killed before it took another.

**Cause.** The checker predated M5.1, by which an ended epoch's term stands for term 0, and a serving node serves on while it heals again. The second would have failed on a slow machine.

**Fix.** A healer may stay at a term of an earlier epoch, but never below it. Only a process that started before anyone held the handover may serve unhealed, and it still may not vote.
A stub's status gives the epoch of its term. A ledger with no change is checked exactly as before.

**Test.** `TestEnteringAnEpochIsNoFailureToHeal`, and two planted violations that differ from its cases only in the epoch.
