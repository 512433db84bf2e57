# Old handovers pass through members.cards

**Found by** an independent model tester of changes of members, in the fix of [an old ledger's handover](an-old-ledgers-handover-halted-its-successor.md).

**How it showed.** A carried ledger's validator halted as `contradicted` in two ways. A command asked an old standby that still ran, and saved its handover in `members.cards`, which the validator loaded at its next start. And a member with no note started beside the old `members.cards`, and spread its handover under the new mark.

**Cause.** The file does not say which opening state its handovers belong to, and commands ask with no mark.

**Fix.** The successor must have [another id](../decisions/a-ledger-is-its-id.md), so the old handovers fail their signatures by whatever way they come.

**Test.** `tests/e2e/test_carried_ledgers.py`.
