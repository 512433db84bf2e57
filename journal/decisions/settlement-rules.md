# Settlement rules: groups, assets, time, holds and owners

## The problem

A trial in the role of a bank's engineer found that the ledger kept every promise and still could not be used.
One bank spent another's money, minted its own, and used up the other's numbers. Under contention 296 of 300 two-leg
swaps settled one leg only. Euros could be paid into a dollar account. There was no time, no reference and no reservation.
[The reference](../../docs/reference/settlement.md) has the rules that came of it.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| All or nothing | One operation that holds its steps | A flag that links transfers, as in TigerBeetle. An older node drops an unknown field and runs each leg alone. For the same reason unknown fields are now refused |
| Expiry | Anyone may void an expired hold | A timer would touch keys that no transaction names, so a block could not be prefetched |
| Signatures | One cover for a batch of one client's numbers | One for each transaction costs every node tens of microseconds, where a transfer takes about seven |
| A bad cover | `unsigned`, which uses no number | If it used one, an operator could spend a bank's numbers by stripping covers |
| Time | A tick in the block, from the median of a quorum's clocks | The stub's own clock could expire everything for good. A clock in voting would make roots depend on more than blocks |
| How the stub learns of the rules | Each offer says whether its sender's state has them | The stub has no state, and nothing checks its genesis file against version 0 |
| The stream's filter | Subtree roots stand for each skipped run | A hash for each skipped leaf is 32 bytes a payment. Neither shows that nothing was hidden |
| Rules in an exported file | The line must equal the genesis's | If the line set them, a client would need that file to know whom to trust |

Execution keeps 16 bytes for each key. An asset, an expiry or an owner is interned, so comparing two assets compares two integers.
Only the new operations keep an undo list. Owners' keys are listed once for each 500 transactions, not once for each mention.

## Figures

Processor time for each transaction, in microseconds, from three alternating runs on a busy machine of
`bench --accounts 200000 --block 10000 --rate 100000 --seconds 3 --threads 4 --work WORK`. It includes making and signing the load.

| Work | Runs |
|---|---|
| `transfers`, at d26fc18 | 6.9, 6.8, 7.6 |
| `transfers` | 6.5, 6.8, 7.6 |
| `signed`, in batches of 250 | 7.6, 6.4, 6.9 |
| `groups`, of two legs | 12.0, 12.9, 12.5 |

Those runs cannot show a difference of a few percent. Callgrind can: a `replay` of 10,000 opens and 100,000 transfers took 4,377 million instructions
at d26fc18, and takes 4,460 million. That is 750 more for each transaction, in parsing, in looking for prefixes and in the larger variant.
Throughput flat out, on a quiet machine, has not been measured.

## Wrong guesses

- The first version decoded into a variant of eleven kinds, moved it twice, and listed its keys through a recursive function that the compiler
  would not inline. That cost a plain transfer 1,760 more instructions in `replay`.
- A node on a ledger without rules first looked for them in its state once a second, which made an asynchronous call wait for the disk.
  It now looks once, and then hears of them from execution.
- The search for originals took every `duplicate` to have a number, which a cover has not. Written tests passed by luck, and the simulation crashed at once.
- `replay` counted zero bytes among the outcomes as successes, and a failure at step 0 has one.
- The Python client read an account's whole value as its balance, which an asset would have made enormous.
- Assets were to have the 4 KiB of any name. But a block's cost depends only on its bytes, and a transfer does not name the asset that its write set holds twice.
  A legal block of 100,000 such transfers took 948 MiB under a bound of 512. Networks now refuse assets of over 64 bytes before ordering, which changes no root.
  A genesis refuses them too. `replay` sees every account opened, so it keeps the 4 KiB and adds the repeats to each block's cost. A stub has no state to do that from.
- Plans first listed the owner of every prefix, so `customer/account` names cost a disk read each on ledgers where nothing can be owned. A plan now asks the state for a registrar.
  Execution refuses a plan that was made before one appeared, so planning ahead cannot change a result.
- The stub ticked only if a block's first offer asked. On an idle ledger, a node that left the flag out could have run a batch long after its expiry. Any operation of these rules now asks.
- `submit --sign` renewed a cover if the local clock had passed its expiry and the reply said `unsigned`. After a real outage of 66 seconds that reply is in doubt, so the run stopped instead,
  and a signer whose clock was a minute slow could never pay. It now renews on a proved `expired`, from the ledger's time.
