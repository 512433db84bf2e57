# An old ledger's handover halted its successor

**Found by** an independent model tester of runbooks.

**How it showed.** A ledger that had once changed was exported into a new genesis, with its name and validators. A standby then started in its old folder, and every validator halted for good as `contradicted`.

**Cause.** A handover names its ledger by the name and the founders, and not by version 0.

**First fix.** Members compared a checksum of the opening state, the opening mark, and noted it beside their keys. Handovers [got past it](old-handovers-pass-through-members-cards.md), and it [stopped](another-spelling-of-the-opening-state-stops-a-member.md) and [barred](a-mistaken-genesis-barred-the-right-one.md) sound members. It is deleted.

**Fix.** The export says what its ledger's handovers are signed for, and a genesis that they would also name refuses it. Under [a new id](../decisions/a-ledger-is-its-id.md), nothing of the old ledger counts.

An independent model tester then showed the halt with an export from before the change. So a founder also notes that its ledger has handovers, and refuses to found it again from another opening state. Unlike the mark, the note is written only after a commit, and read only by a founder with no data and no pin.

**What remains** is a known issue: a genesis that reuses the id and keys, with neither that line nor that note. Its founders then hold nothing that tells it from the old ledger's own genesis.

Two more fixes were thought through, and not built:

| Idea | Why it fails |
|---|---|
| A founder ignores a handover that contradicts its history | Founders that were rebuilt from the very same genesis hold the same things, and there the handover is the only sign that payments were lost |
| A handover carries a proof of version 0's header | Stubs and clients never compute that header, so they would still follow it. The handovers of earlier releases lack the proof, and theirs are the ledgers that also lack the line and the note |

**Cost.** The export of a ledger that has had a change has one more line, which 0.4.0 does not open.

**Test.** `tests/e2e/test_carried_ledgers.py`.
