# An old ledger's handover halted its successor

**Found by** an independent model tester of runbooks.

**How it showed.** A ledger that had once changed was exported into a new genesis, with its name and validators. A standby then started in its old folder, and every validator halted for good as `contradicted`.

**Cause.** A handover names its ledger by the name and the founders, and not by version 0.

**Options.** Signing version 0 would change every handover and client, and leave those of 0.4.0 unbound. Refusing the old name needs a new line in `export`, and would break what the manual allows.

**Fix.** Members keep track of where a handover came from. The **opening mark** is a checksum of what the genesis says of the opening state. Members whose marks differ swap no handovers, on links or with cards.
Each notes its mark in `NAME.opening`, and refuses to start under another while its cards, pin or data hold a handover.

**What remains** is a known issue. Votes, proposals and signed payments still name only the ledger. A folder that no release after 0.4.0 has run in has no note, and very long lists in the genesis itself are left out of the mark. Handovers also [pass through `members.cards`](old-handovers-pass-through-members-cards.md).

**Cost.** A member whose genesis spells the same opening state in another way gets no handovers from the others.

**Tests.** `tests/e2e/test_carried_ledgers.py` and `DeadEnds.AHandoverOfAnotherOpeningStateIsIgnored`.
