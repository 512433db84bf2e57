# An old ledger's handover halted its successor

**Found by** an independent model tester of runbooks.

**How it showed.** A ledger that had once changed was exported into a new genesis, with its name and validators. A standby then started in its old folder, and every validator halted for good as `contradicted`.

**Cause.** A handover names its ledger by the name and the founders, and not by version 0.

**First fix.** Members compared a checksum of the opening state, the opening mark, and noted it beside their keys. Handovers [got past it](old-handovers-pass-through-members-cards.md), and it [stopped](another-spelling-of-the-opening-state-stops-a-member.md) and [barred](a-mistaken-genesis-barred-the-right-one.md) sound members. It is deleted.

**Fix.** The export says what its ledger's handovers are signed for, and a genesis that they would also name refuses it. Under [a new id](../decisions/a-ledger-is-its-id.md), nothing of the old ledger counts.

**Cost.** The export of a ledger that has had a change has one more line, which 0.4.0 does not open.

**Test.** `tests/e2e/test_carried_ledgers.py`.
