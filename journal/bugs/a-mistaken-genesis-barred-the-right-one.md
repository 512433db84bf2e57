# A mistaken genesis barred the right one

**Found by** an independent model tester of changes of members, in the fix of [an old ledger's handover](an-old-ledgers-handover-halted-its-successor.md). 0.4.0 does not have it.

**How it showed.** After a change of validators, a newcomer first ran with a wrong opening state. Given the network's genesis, it exited as `mismatch` and advised putting the wrong one back.

**Cause.** It wrote `NAME.opening` at its start, before anything showed that its genesis and the handovers in `members.cards` belonged together.

**First fix.** Nodes wrote the note only after a commit. Stubs commit nothing, and so kept the bug.

**Fix.** The mark and its note are deleted, since [the id](../decisions/a-ledger-is-its-id.md) now keeps ledgers apart.

**Test.** `tests/e2e/test_genesis_mistakes.py`.
