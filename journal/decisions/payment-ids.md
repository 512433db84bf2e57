# Rules 2: payment ids, credit, closing and supply

## The problem

A model-made trial in the role of a bank got no wrong answer from rules 1, and still could not use them. A service that retried by a hold's id paid 95,200 where it owed 24,000.
A payment that was refused as `short` was paid when its duplicate came later. There was no credit, freeze or burn, and 64 callers of one client made 21 to 46 payments a second.
[The reference](../../docs/reference/payments.md) has the rules that came of it. Two things bound every choice: a block's keys are read before it runs, and a transfer may read no more of them.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where terms live | In the account's value, after a byte that no UTF-8 asset starts with | A key of their own doubles a transfer's reads |
| What makes a repeat | The steps alone, and a repeat extends `keep_until` | With the time in the content, two gateways that each choose "90 days from now" conflict. Without the extension, the later copy could run again once the id is forgotten |
| A rival's use of an id | The id has an owner, who is asked before anything is written | A failure uses up an id, so anyone could otherwise refuse a bank's payments in advance |
| Closing | The account stays, marked, for good | If it were deleted, a hold from rules 1, which no account counts, could pay out in whatever asset the name was next opened in. A signed payment could land on a successor, and every statement takes an opening for the start |
| Which holds stop a close | Those from it and to it, counted in both accounts | Counting only the payer's saves a write, and lets a payee close on money that is promised to it |
| A void always runs | An account keeps room for what it holds | With credit, an asset's balances can pass 2^64, so the supply bounds nothing |
| An asset that was in use | Accounts from before the declaration stay outside the supply, and cannot pay the others | Nothing can sum them. An opening supply on the issuer's word is not proved. Admitting them one at a time fails, since the void of an old hold names no asset, and so cannot raise its supply |
| Who is the issuer of `terms` | The client's prefix, or an optional `asset` | The operation names only an account, whose asset is not known until it is read. A second round of reads would stall the one serial stage |
| Accounts with no prefix | The registrar's | Nobody can be appointed for them, so a switch would freeze their money for ever |
| How `pay` numbers its batches | Under random names that it drops at any surprise | Settling a doubt is most of each client's code, and a payment's id makes it needless. The price is one key in the state for each name |

Two accounts of one asset with no terms still compare as two integers, declared or not. Any other transfer decodes both accounts, and encodes them again.

## Figures

Instructions for each transaction in planning and execution, by callgrind, on a `replay` of 100,000 numbered transfers among 10,000 accounts:

| Transfers | Before | Now |
|---|---|---|
| Of the unnamed asset, under no rules or under rules 2 | 2,164 | 2,169 |
| Of a named asset, under rules 1 | 2,782 | 2,844 |
| Of a declared asset | | 3,001 |
| Between accounts that draw on credit | | 4,486 |
| Each in a payment with an id | | 5,655 |

Whole nodes, by `bench --accounts 4000000 --name-digits 64 --memory 256MiB --block 2000 --rate 10000 --seconds 8 --work WORK`, on a memory disk and a machine with a load average of 130 on 32 cores:

| Work | Microseconds of processor | Disk reads | Bytes of growth |
|---|---|---|---|
| `transfers`, before | 41, 48, 44 | 0.64 | 389 |
| `transfers` | 48, 50, 50 | 0.64 | 389 |
| `signed` | 49, 39, 59 | 0.65 | 391 |
| `payments` | 119, 88, 134 | 1.42 to 1.44 | 1,055 to 1,127 |

Those runs alternated, and the load moved by more than any difference. With both builds at once on the same four cores, transfers took 56.1, 56.2, 53.8 and 49.3 before, and 54.4, 58.5, 54.4 and 49.1 now: from 3% less to 4% more, and 0.5% more in all.
**A payment with an id costs about 2.3 transfers.** Nearly all of that is its key: a read that no cache has, an insertion, and its place in history.

`clients/go/internal/paybench`, with 1,000 callers that each wait for one signed payment, and four validators on that same machine, made 13,100 to 17,800 payments a second in nine runs of four seconds, with a median of 15,000. The median wait was 54 to 71 ms. Callers wait for commits, so the rate is their number over that wait.
Python's `pay` made 960 a second with 64 threads, and 1,330 with 500.

## Wrong guesses

- `Pay` first went through `Submit`, which reads the sender's last number before each batch. That is a round of the validators, which a private name does not need. Without it, 11,700 to 12,400 payments a second became 13,100 to 16,100. Two or eight batches in flight did no better than four.
- The fault that makes a node execute wrongly flips a bit of each value. That turns rules 1 into none, but rules 2 into rules 3, so the node halted for an upgrade, safely, and computed no root. It now reads any rules as none.
