# A ledger is known by its id

Votes, proposals, handovers, cards and covers all sign the ledger id, and none signs the opening state. So two ledgers with one id take each other's signatures, wherever they share keys.

The cure is to keep two ledgers from getting one id:

- `cluster plan` draws a random id, and so does the guide's script.
- The export of a ledger that has handovers says what they are signed for. No genesis with that id and those first validators opens it.
- A validator's pin already keeps its key from starting the same ledger over. If that is deleted, a founder's note still refuses another opening state.

## Options that lost

| Option | Why not |
|---|---|
| A checksum of the opening state, in messages and in a note beside each key | It was built, and is deleted. It was not signed, so handovers passed it through files and commands. It stopped members that spelled the same state otherwise, or had once run with a wrong genesis |
| The root of version 0 as that checksum | Stubs and clients never compute it, and it is still not signed |
| Derive the id from the whole genesis | It changes every root of an existing ledger, and each spelling would be another ledger |
| A line for the id in every export | Programs that read the exports of plain ledgers would meet a new kind of line, for no handover |

## Two ledgers that already have one id

Nothing can keep them apart. Each has committed versions whose headers and covers name only that id, and must go on accepting such signatures, or its history would no longer verify.
The bytes that an owner signs for one are exactly those that it would sign for the other, so no node can tell which was meant. The same holds for a genesis that someone writes
today with a used id, since it cannot be told from one that an earlier release founded. To part two such ledgers, carry one into a genesis with a new id.
