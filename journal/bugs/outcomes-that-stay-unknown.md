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

**What is still open.** With no id, nothing can end the doubt. A whole block has one, so origins that were stored and backed up with
their versions would. That needs a new store in every format, and has not been tried.

**Test.** `test_forgotten_origins.py` is expected to fail.
