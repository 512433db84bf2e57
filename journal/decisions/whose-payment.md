# Whose payment it was

## The problem

`ok` did not mean that this payment ran once. Scripts against commit a24a0fd showed it:

- One payment of 10, saved five ways, paid 50, because the client name was a hash of the file's bytes.
- Other content under a used number got the first content's `ok`.
- Two senders of one whole block both got `ok` for one version.
- `submit` exited as `denied` for a payment that then ran, and printed `ok` on a follower's word.
- Two forked Python workers got six verified `ok`s for four payments.

Most have direct fixes. Two needed a design: telling a retry from another sender's identical request, and proving
receipts cheaply.

## A retry, or another sender?

Roots and the data format could not change, so the ledger cannot hold a request's id.

| Option | Why not |
|---|---|
| A flag that says "first attempt" | It settles the case with no fault. A retry still takes another sender's block |
| Ids in the stub's memory | They go with the stub, which is when clients retry |
| Ids in every node's memory | An existing test kills every member twice in 600 identical lines, and demands that `submit` finish. Each kill would end it in doubt |
| The client reserves a version first | After a lost term, another sender's identical block can take that version with the same hash |
| Ids attached to the block, outside its hash | Nodes find blocks by hash, so they would keep the lost term's id for the identical block that replaced it |
| **Facts about a term and a version, logged with the votes** | Chosen |

The first guess was that a block's hash identifies its submission, as the code had assumed. It does not: a new term can
cut the same bytes on the same parent from another request. That also affected unnumbered transactions, which
nobody had reported. So an origin counts only in a term that certified the version, and an inherited block names
the term that it came from. That is the same argument that makes the block itself unique.

A fact is true whoever holds it, so a node that lacks one asks the validators and merges the answers. The cost is 12
bytes a request in a bulletin and in the vote log, and no further sync.

What remains: origins are bounded. A retry that comes after every validator has forgotten is told so.

## Proving receipts

| Option | Cost for a request of 5,000 |
|---|---|
| `GetTransaction` for each | 5,000 calls |
| The stream, as the Python client did | The whole version, with everyone else's transactions, and one of a node's 64 streams |
| Proofs in `Submit`'s reply | No further call, but a rerun could not look up what had run without ordering it again |
| **`GetLeaves`: a run of leaves under one proof** | One call |

A million transfers on four validators took 12.3 and 13.0 s unchecked, and 14.2 and 13.9 s checked, taking turns on a
shared and busy machine of 32 cores. The command's own processor time went from 1.6 s to 3.1 s.

## Sick nodes

Clients tried nodes in turn, for seconds each. They now send a copy to a random node after twice the usual time, and
blame a node only when a later attempt overtakes it, so a network that is slow everywhere blames nobody. A validator
measures its lag from the news that a quorum has committed, for the same reason.

With ten validators at 5,000 tx/s on one machine, in one run: p99 was 18 ms healthy and 30 ms with three slow disks,
and the longest wait with three frozen was 320 ms.

A copy that arrives just after the acknowledgement would be ordered again as a duplicate. Making the stub remember a
full second of places failed a test: a node that keeps five versions was sent to a place that it had pruned. It
remembers 16 versions.
