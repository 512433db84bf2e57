# Old handovers pass through members.cards

**Found by** an independent model tester of changes of members, in the fix of [an old ledger's handover](an-old-ledgers-handover-halted-its-successor.md).

**How it showed.** A carried ledger's validator halted as `contradicted` in two ways. A command asked an old standby that still ran, and saved its handover in `members.cards`, which the validator loaded at its next start. And a member with no note started beside the old `members.cards`, and spread its handover under the new mark.

**Cause.** The file does not say which opening state its handovers belong to, and commands ask with no mark.

**Still open.** No fix was tried. A command's genesis need not have the opening state, so it cannot simply send its mark. The mark would have to go with each handover, in answers and in the file.

**Tests.** Two in `tests/e2e/test_opening_marks.py`, expected to fail.
