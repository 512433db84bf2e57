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
The callers, the gateway with its mirror in SQLite, four validators and two stubs all shared four cores of a machine with a load average of 85, and a memory disk.

| Through | Payments a second | Microseconds of processor in the client or gateway |
|---|---|---|
| `Pay` (goal 15,000) | 18,900 | 45 |
| One gateway (goal 10,000) | 10,100 | 171 |
| The same, collecting garbage less often | 12,200 | 148 |
