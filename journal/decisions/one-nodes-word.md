# What a client may conclude from one node's word

Testers made the clients of 0.4.0 misreport payments with one false node. So this lists each conclusion that rested on such a word.
The rule is that "it ran" needs a certificate, "it never will" needs a certificate of something that excludes it, and anything less is a doubt.

| Conclusion | It now rests on |
|---|---|
| A transaction ran, and how | Its leaf, under a certificate |
| A header is in the history | A certificate of a later version. The header must be of its own version's validators |
| `conflict` | The leaf of what used the number |
| A request never runs, after a refusal or going back | Leaves of other transactions under its numbers. Otherwise it is a doubt |
| A signed request never runs | A proved version at which the name is owned, the cover has expired, and the number is free |
| `submit` prints `unsigned` or `out_of_order` | The leaf, and two nodes' proofs, no older, that the number is free. Neither says that no copy can run later |
| `receipt` finds a number unused | Two nodes' proved fresh reads |
| `submit` finds no rules, or keys that cannot sign | The same |
| The ledger went back | A proof that is no older than what the client knew, a later era's certificate, or a quorum's word |
| The ledger is at version 0 | The genesis, or a quorum's word. `submit` alone takes one node's, to send what cannot run twice |
| A read is `invalid` or `not_found` | Two nodes, or the only one that can answer |
| `pruned`, `denied` | Every node |
| A submission was refused | One node, so it is reported as a doubt |
| The era | One node. It is only put in requests, and no verdict uses it |
| A stream is making progress | A whole proved version |
| A transaction matches a stream's prefix | The client's own test |
| Whose identical request ran | One node, so the receipt is given, and marked as contested |

These stay unproved, because nothing in the ledger can show them: that a fresh read, or the top of a statement, is the newest, and that a filter or a statement left out nothing that cancels.
Each such answer is true of the version that it names.

[The manual](../../docs/reference/proofs.md#what-a-client-takes-on-a-nodes-word) keeps the present list.

## Options that lost

| Option | Why not |
|---|---|
| Put the era into the transaction | It changes the rules and the roots, and whoever can strip it from an unsigned request can rewrite it |
| Always report a doubt after going back | Programs that settle in a loop, as the manual shows, would never end |
| Always fill the gap with empty writes | A program that replays from `last_sequence() + 1` would take its lost payments for made |
| Hear a third of the validators, not two | That is 41 handshakes at 120, and many clients are listed by few nodes. Two false nodes can thus still show an old version as fresh |

Going back a second time, past the empty writes, gives up that proof as it gives up any receipt. The era then still stops every honest node's copy.
