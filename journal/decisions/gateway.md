# The banks' gateway

**Problem.** A bank that tried the ledger could reach it from Java only over raw gRPC, with no proofs, and not at all from a browser. No call listed its accounts or holds, found a reference or
returned expired holds, and statements came at under 100 lines a second. Each bank would have written the same service, and the trial's own first try paid four times what it owed.

**Choice.** One Go program on the Go client. It has no state of its own that matters: a payment's id is kept by the ledger, and the mirror can be streamed again.

| Question | Chosen | What lost, and why |
|---|---|---|
| Which stream | The whole one, filtered by the gateway | The nodes' filter is cheaper, but only the whole stream proves that nothing is missing. A scoped certificate gets a filtered one anyway |
| Exactly once | Rows and the last header in one transaction, under a lock on that header. Versions that are already there are skipped | Compare and swap would make gateways that share a database restart their streams at each clash |
| How fresh | Each query first makes a proved fresh read, and waits for that version | Answering at once shows a bank a balance without the payment that it has just made. `min_version` is there for outages |
| Voiding | Unsigned, after a proof of expiry | A signed void has the payee's authority when both accounts are the bank's. A late copy would then end a new hold of the same name |
| Reading JSON | Token by token, along the protos' fields | `encoding/json` takes the last of two amounts and replaces bad UTF-8. `protojson` reads `100.00` as 100, and a missing amount as 0 |
| Steps | All that concern money | `owner` would let any caller take the bank's prefix |
| Amounts in SQLite | Text | Its integers stop at 2^63, and a numeric column rounds larger ones silently |
| Names in PostgreSQL | Hash indexes, numbered accounts, and an escape for the byte 0 | A tree's row holds 2,704 bytes, and text holds no zero. A rival could have stopped a bank's mirror for good with one payment's id |
| CSV | An apostrophe before any name that does not begin with a letter | Guarding only formulas lets a spreadsheet turn the reference `007` into 7 |
| Drivers | `mattn/go-sqlite3` and `lib/pq` | The current `pgx` needs Go 1.25. These need 1.21, as the client does, and bring no other module |

## Figures

`clients/go/internal/paybench` has 1,000 callers, each of which waits for one signed payment at a time, and has its own connection to the gateway.
The callers, the gateway, four validators and two stubs all shared four cores and a memory disk, on a machine with a load average of 70 to 100. Runs took five seconds, and those of the first three rows alternated.

| Through | Payments a second | p99, ms | Microseconds of processor for each, in the client or gateway | In the six members |
|---|---|---|---|---|
| `Pay` (goal 15,000) | 23,600, 19,500, 20,400 | 67 to 83 | 41, 46, 45 | 108 to 118 |
| One gateway, with Go's usual collector | 11,200, 10,600, 10,300 | 142 to 146 | 162, 171, 173 | 138 to 156 |
| **One gateway** (goal 10,000) | 12,300, 11,600, 11,400 | 126 to 147 | 147, 151, 150 | 133 to 140 |
| The same for 30 s | 11,500 | 141 | 151 | 154 |
| With PostgreSQL on those cores too | 12,100 | 131 | 130 | 138 |
| With a scoped certificate, paying another bank | **7,000** | 306 | 176 | 231 |

Each collection walks a thousand stacks, and shrinks those that the next payment grows again. So the gateway lets its heap grow fourfold, which gains 10% and takes it from 110 to 170 MB.
The rest is flat: a fifth each for HTTP and SQLite, and about a tenth each for checking the stream, reading JSON and `Pay`. A mirror in SQLite was under 0.2 s behind when the load ended, and took 330 bytes a payment. PostgreSQL's was 1 s behind.
A scoped receipt for a payment to another bank needs a state proof of its own, and making those is most of that row's loss. One proof for a whole batch would be the next step.

Four gateways, two of them on one PostgreSQL, were each given the same 100,000 payments, through 45 kills of gateways, validators, the stub and the database. All four gave the same receipts, which matched a serial model, and each mirror equalled the export.
`GATEWAY_PAYMENTS=100000` has the test do that again.

## What it cannot do

- With a scope, a false node can hide a whole transaction. That shows at the account's next entry or in a trial balance, and the mirror must then be built again. It shows in neither if the transaction opened the account, and nothing has touched that since.
- Its keys sign every payment alone, so a swap that needs two banks' signatures goes through `tallyfold sign` or a client.
- It forgets no payment's id, so ids stay in the state until someone does.

## Wrong guesses

- The stream was taken to fail over as calls do, but [an idle one stayed with a paused node](../bugs/an-idle-stream-stayed-with-a-paused-node.md).
- `min_version` first answered from any mirror, even one of another ledger or of a history that was given up.
