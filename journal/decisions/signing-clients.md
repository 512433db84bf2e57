# Signed batches in a client, and times in statements

## What a client makes of `unsigned`

The outcome uses no number, and any node can cause it by stripping a cover while it keeps the signed copy. A client that reports it as a failure invites its caller to pay again.

| Option | Verdict |
|---|---|
| Return it as a receipt | The payment can still run afterwards. A test does exactly that, through a relay |
| Believe the cover's own receipt | A node can cut the batch, and so make the true cover fail as it pleases |
| Sign afresh for every attempt | The expiry keeps moving, so a doubt never ends, and a cosigner is asked again and again |
| Keep one cover, and prove the client's number, its owner and the time at one version | Chosen. That read tells a lie from an expiry, a replaced key and a rival sender, and shows when no copy can run |

A replay cannot end by expiry, since nothing tells when an earlier process's cover expires. Empty writes that give a batch up need only the client's own signers, so a cosigner cannot block the name.
A cover under a name with no owner fails while its batch runs, so the client proves the owner before it first signs.

A cosigner is an object that is shown the batch, and not a signature handed in. A signature would fix the numbers and the expiry before the client has chosen them, and could not be renewed.
The example's first design checked only that a deal was agreed. That lets the other bank run it twice under two numbers, so it remembers each deal's number.

## The time of an entry

| Option | Verdict |
|---|---|
| The node's word | Everything else in a statement is proved |
| The last tick's leaf, in the page's proof | Not built. It is cheapest where a version begins with a tick, but a whole block has none, and nothing short shows which earlier tick was the last |
| A state proof of the time under each entry's header | Chosen. It costs one small read for each version that has an entry, and one in all on a ledger without time. Its speed is unmeasured |

## Two more models

The model-based test and the checker each have the rules again, written from their description and not from the node. One sentence was read two ways: whether a batch that replaces
its own client's owner may go on using numbers. It may, since the cover settles that for the whole batch. The checker's first draft had it otherwise.
