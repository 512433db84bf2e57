# A ledger is known by its id

Votes, proposals, handovers, cards and covers all sign the ledger id, and none signs the opening state. So two ledgers with one id take each other's signatures, wherever they share keys.

The cure is to keep two ledgers from getting one id:

- `cluster plan` and `cluster up --rules` draw a random id, and so does the guide's script.
- A genesis with no id founds nothing. It still reads as `tallyfold-dev`, for the ledgers that were founded so.
- No change gives `tallyfold-dev` its first registrar. Without one nothing is owned, so no signature moves money.
- The export of a ledger that has handovers says what they are signed for. No genesis with that id and those first validators opens it.
- A validator's pin already keeps its key from starting the same ledger over. If that is deleted, a founder's note still refuses another opening state.

## Options that lost

| Option | Why not |
|---|---|
| A checksum of the opening state, in messages and in a note beside each key | It was built, and is deleted. It was not signed, so handovers passed it through files and commands. It stopped members that spelled the same state otherwise, or had once run with a wrong genesis |
| The root of version 0 as that checksum | Stubs and clients never compute it, and it is still not signed |
| Derive the id from the whole genesis | It changes every root of an existing ledger, and each spelling would be another ledger |
| A line for the id in every export | Programs that read the exports of plain ledgers would meet a new kind of line, for no handover |
| Found a ledger only if its id ends in a hash of its validators and opening state | It alone would stop a used id that is written on purpose. But no id could be chosen, and adding an opening file to a planned genesis would change it. The drawn ids end every case that needs no such choice |
| Draw an id for `cluster up` only with a registrar | A ledger with rules may get one by a change, and its id cannot follow |
| Refuse to switch on any rules under `tallyfold-dev` | Groups, holds and time need no signature, and older ledgers would lose them for nothing |
| Leave `ledger` out of a local cluster's genesis, to tell the default from a choice | Programs read the id from that line, and 0.4.1's clusters have it. So a chosen `tallyfold-dev` gets no first registrar by a change either, though it may be founded with one |
| Draw an id for `replay` with rules | A file is signed before it is replayed, and must give the same roots anywhere. No network with owners now shares that id by default, and `--ledger` names another |

## What a default cannot prevent

A genesis may be written with a used id and the same first validators, after their data, pins and notes were deleted. The old ledger's handover then halts the new one, and moves no money.
Its founders hold exactly what those of a new ledger hold, so they cannot refuse. Nor can the handover be ignored: stubs and clients never compute version 0, and would follow it.

The genesis of a local cluster with no rules may likewise be edited to add a registrar, and be founded again after its data and pins are deleted. It keeps the line with `tallyfold-dev`, and reads exactly like one whose maker chose that id.
A key that marked the choice would tell them apart, but 0.4.1 refuses a genesis with an unknown key, and its own ledgers lack the mark.

## Two ledgers that already have one id

Nothing can keep them apart. Each has committed versions whose headers and covers name only that id, and must go on accepting such signatures, or its history would no longer verify.
The bytes that an owner signs for one are exactly those that it would sign for the other, so no node can tell which was meant. The same holds for a genesis that someone writes
today with a used id, since it cannot be told from one that an earlier release founded. To part two such ledgers, carry one into a genesis with a new id.
