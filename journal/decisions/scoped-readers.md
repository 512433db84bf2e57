# Scoped readers

**The problem.** Any certificate that could read or submit saw every bank's balances and payments. A bank could not be given a connection without being given its rivals' books.

**What makes it hard** is that clients verify everything, and the proofs themselves tell. There were four ways in which they did.

| What told | The fix |
|---|---|
| A proof of absence holds its two neighbours' keys and values | It holds their hashes. A leaf of the tree is the hash of those two, so the same root checks it, and stock ICS-23 does with the prehashing taken out of its spec. Both must be 32 bytes, or bytes could be moved from one to the other |
| A transaction's leaf holds the other party's new balance, and a bulk payment's other steps | The node sends an abridged leaf, with the true one's hash |
| Any hash of a balance can be searched: 2^40 tries cover most | A declared account has a salt |
| A failure tells of the payer's balance, and a stream's filter can test for a hidden step | Others' failures are not shown, and the filter looks only at what is shown |

## Proving what is abridged

SHA-256 can hide the start of a message behind its inner state, but not the end, and the write set is at a leaf's end. So today's leaves cannot be proved in part. The options were:

| Option | Verdict |
|---|---|
| Show a party the whole leaf | Paying anyone a cent shows their balance |
| Leaves that hash each write apart | The right design, since statements and streams would then be proved whole. But the engine hashes leaves from the stored records alone, and every byte of those is an embedder's to choose, even an empty key. There is no mark that could say "hash this one differently" without changing some embedder's released roots, so it needs a flag for each version in the logs, sealed files, backups and sync. It would also hide only values, and not other steps. Not built |
| Ask a third of the validators, and compare | 41 calls for each read among 120, and every operator must list the client |
| **Prove by the state what the state holds** | Chosen |

A payment's id keeps the hash of its steps, its place and its outcome, so one state proof vouches for its receipt. A plain transfer leaves nothing of the kind, and a false node could call a refused one paid.
So a scoped caller may name another's account only in a payment. Every receipt is then proved, and no client needs to be told that it is scoped, so no node can talk a client into checking less.

Statements and streams are weaker. A statement's lines must still add up between two proved balances, but who paid is the node's word. A client accepts that only when its own program says so.

## The salt

It must be the same on every validator, unknown to other scoped readers, and cost a transfer no further key. The signatures of the cover that opens the account are all three, so the salt is a hash of those, kept in the account's value.
Only declared accounts get one, since those already have a standing, and so ledgers under earlier rules keep their roots.

It costs 16 bytes in each write of such an account. Two salted accounts also have different tails, so their transfer takes the general path and not the inlined one. Neither was timed: the main job's accounts are not declared.
An operation for choosing one's own salt would have made that optional, but privacy would then be off by default.

## What is left

- Holds, sequence numbers, records and undeclared accounts have no salt.
- An account's issuer signs its opening, and knows the salt if it saw the whole cover.
- How long a call takes was not examined.
