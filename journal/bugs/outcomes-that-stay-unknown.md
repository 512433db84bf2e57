# Outcomes that stay unknown

The project's own notes list two cases. An unnumbered submission ends as `unavailable` if the term changes before its
node hears where it went. And a whole block's retry fails so once every node has forgotten whose that version was. Both
errors say that the outcome is unknown, which is true. Neither is fixed.

**Why they are hard.** A node may die between the commit and its reply, so the sender must be able to ask again later,
at any node. That needs the request's id to be kept with the transaction, for as long as a sender may ask. The ledger
cannot hold it without changing every root, and ids that are kept beside the ledger are bounded, and are lost with
disks. A client name and a sequence are exactly such an id inside the ledger, and numbered transactions have no such
doubt.

**What could be narrowed.** A node could offer an unnumbered submission again once it had traced every version that the
new term inherited. That was thought through and not built. Until the new term has certified a block of its own, a later
term may still inherit the old term's blocks, and an identical block from another sender can join the two chains. A
mistake there pays twice, where today the sender is told the truth.

**What is still open.** With no id, nothing can end the doubt. A whole block has one, and its case is a known issue.

**A failed attempt.** The node answered a retry with the identical version whenever nobody knew its origin. That ended the doubt after a restore. But a second sender of the same block was then
acknowledged with the first one's version, so its payment was confirmed and never made.

**Why no answer can be right.** In those two runs the ledger's blocks, its roots and the request are all the same, and the right answers differ: version 1 in one, and a new version in the other.
So once the origin is gone, as it is from every backup that exists, only a doubt is true. Backups could carry origins from now on, but no certificate covers them, so one false source could have a payment
confirmed or made twice, and nodes that sync would still lack them. Certifying them changes every root, which is what numbering the block's transactions does.

**Tests.** Both runs are in `test_forgotten_origins.py`, where the first is expected to fail.
