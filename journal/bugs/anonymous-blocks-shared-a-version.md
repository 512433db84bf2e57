# Two senders of a whole block with no id shared one payment

**Found by** the project's own notes, and shown by an independent model tester of the stated limits.

**How it showed.** Two senders sent one block with the same `after_version` and no `request_id`. Both got `ok`, and one
payment ran.

**Cause.** Without an id a retry cannot be told from another sender, and the node took it for a retry.

**Fix.** It no longer guesses. Such a block is acknowledged only with the version that this very call made. If it finds
an identical block with no id, it fails as `unavailable` and names the version. Refusing every block with `after_version` and
no id would also have been right, but would break programs whose blocks are never in doubt. Drawing an id for it would
make their retries pay twice.

**Test.** `Senders.OfTwoWhoSendOneBlockWithNoIdOnlyOneIsAcknowledged`.

**Cost.** A retry with no id, of a block that was made, gets an error where it got receipts. So may a first attempt
across a change of term.

A first version failed as `exists`. The checker of clients' records refused that, since it is no cause that the API lists.
`unavailable` is what a block of forgotten origin already gets, and programs know it to mean doubt.
