# What the Python client checks, and how

The client should return nothing that it cannot follow back to the genesis file. Reads come with
proofs, so they were plain. Four other things were not. The rejected options below were reasoned
about, not measured.

**Receipts.** A node answers a retry with the receipt of whatever used that sequence number. If two
programs share a name, the second would be told "ok" for a payment that never ran. So the client
fetches the transaction that a receipt points at, with its proof, and compares it with what it sent.
That costs one more request for a single transaction, and the whole version for a batch.

**The stream.** An inclusion proof for each transaction would add about a kilobyte and thirty hashes
to each, and would not show that none was left out. Instead the client takes the accumulator's
frontier from one consistency proof, appends each version's leaves itself, and compares the root with
the certified header's: two hashes a transaction, and complete. It needed nothing new in the API.

**Silence.** To a subscriber, a paused or cut-off node looks like an idle ledger, and keepalive pings
catch only the first. Each subscription therefore has a deadline, and one that brought nothing is
followed by one to another node. An idle reader makes one request every five seconds.

**Version 0.** Nothing is signed before the first block. Rebuilding the opening state's root in
Python would repeat the generator and take minutes for millions of accounts. Writing the root into the
genesis file would burden people who edit that file by hand. The genesis file already holds each
validator's TLS certificate, so the client asks them all and believes a quorum.

## Figures

One Python thread against four validators with 200,000 accounts, verification on, on a machine that
other jobs had loaded to three times its cores. Medians of one run.

| Call | Result |
|---|---|
| One fresh balance | 2.4 ms |
| Balances in batches of 1,000 | 15,000 a second |
| Transfers in batches of 2,000, until their receipts are proved | 14,000 a second |
| The stream | 25,000 transactions a second |
