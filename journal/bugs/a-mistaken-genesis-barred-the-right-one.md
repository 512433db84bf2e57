# A mistaken genesis barred the right one

**Found by** an independent model tester of changes of members, in the fix of [an old ledger's handover](an-old-ledgers-handover-halted-its-successor.md). 0.4.0 does not have it.

**How it showed.** After a change of validators, a newcomer first ran with a wrong opening state. Given the network's genesis, it exited as `mismatch` and advised putting the wrong one back.

**Cause.** It wrote `NAME.opening` at its start, before anything showed that its genesis and the handovers in `members.cards` belonged together.

**Fix.** A validator or follower that starts with handovers writes the note only once it has committed a version past 0. The refusal also says what to do after a mistake.

**Cost.** Until then its folder counts as [a fresh one](old-handovers-pass-through-members-cards.md).

**What remains** is a known issue. A stub has no state to check its genesis by, and still writes the note at its start. By the code, a node that begins from a snapshot notes a mistaken genesis too. That was not run.

**Tests.** `tests/e2e/test_opening_marks.py`, where the stub's is expected to fail.
