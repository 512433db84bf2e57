# Cards, reloads and guests

## The problem

A model-labelled trial of a consortium's first year found that a renewed TLS certificate, a new address or a new follower needed 81 of 120 operators to edit a file and restart.
None of those is a matter for agreement. The options below were weighed by reading, and only the chosen ones were built.

## How a new certificate comes to be known

| Option | Outcome |
|---|---|
| A message on the links | A renewed member has no link until it is known, and clients have none at all |
| A gRPC method | The same circle, once every node that a client knows has renewed |
| The old TLS key signs the new | The thief of that key can do so too |
| The signing key as an authority | It retires no certificate and carries no address |
| **A signed card, on a connection that checks no certificate** | One exchange serves members, commands and the Python client |

A card has no name, since operators may rename an entry. The TLS key signs it too: the door knows a member by its certificate, so otherwise a follower could claim a validator's and silence it.
A serial is no lower than the clock's milliseconds, so it outranks one that the files have forgotten.

A member whose files were put back could sign a higher serial by itself. That would revive a key that was replaced because it leaked, and two machines with one key would outbid each other for ever.
So it only says what is wrong, and `renew` ends that.

**A wrong guess:** that cards take nothing away. Rewriting the runbook showed that a leaver, or the thief of a signing key, used to be kept off the links by changing the entry's certificate, and could now sign itself back in.
Binding a card to the listed certificate does not help, since the thief can read the new one. So an entry can refuse cards, until validators' keys can change.
At first it had to say `cards = false`. A model-labelled review found that an upgrade then let every such leaver back in, at each operator who missed one line of the changelog.
Now an entry must say `cards = true`, which `keygen` writes, and an existing ledger pays one edit of its genesis files. Having the listed TLS key endorse the first card
would need no edit, but the endorsement is public from a successor's first `renew`, and the leaver could then use it too.

## Lists that change in a running process

Member numbers were positions in the files. Renumbering at a reload would pass a grant, a repeated claim or a lease to another member. Restarting the replica inside the process would heal, and so end a term, at every reload.
Instead a number belongs to one key for the life of the process. Taking a stub off the list is then the same as losing its messages, which every rule already allows.
Rumours of who holds what named followers by position too, and now use a hash of the key.

## A follower that few operators list

A follower must hear a quorum to start (A5) and for each fresh read (A7).

| Option | Outcome |
|---|---|
| It takes the word of a validator that lists it | One old or cut-off validator could give it stale reads |
| Validators answer anyone | Strangers could open links |
| **Each validator signs its list, and the others admit those as guests** | Both rules stand, and the ledger's contents go only through operators who chose so |

A follower that hears nothing tries a random parent every 300 ms, which by arithmetic takes 12 s on average when 3 of 120 list it. So every other try is now at the member that last fed it.

## Figures

These are of 40 validators as processes on one heavily loaded machine, at 100 transfers a second, in two runs.

| Step | Took |
|---|---|
| A follower that two list, from its start to a fresh read | 3.0 and 1.9 s |
| `renew` of a validator, until all 40 had saved the card | 0.8 to 1.4 s |
| The longest pause in acknowledgements, while two validators, the follower and the ordering stub renewed (one run) | 364 ms |
