# A consistency proof passed a given-up header

**Found by** an independent model tester of the clients.

**How it showed.** The ledger went back, and the true version 2 began with the given-up one's only payment. Through a false node, `statement`
exited 0 with the given-up balance. The Python client's `extend()` called the newest header a continuation of the given-up one.

**Cause.** Both took a consistency proof to bind the older header. But a version's accumulator does not hold its own header, so the
proof says nothing of that header's block or state root, or of whether its version went on to more transactions.

**Fix.** Both ask for the proof from the next version, confirm that version's header, and check that it names theirs as its parent.
Two headers of one version must be equal. The proof of the older header's own leaf lost: a node gives it only against its newest
certificate, which may change between two confirmations, so it would have needed a new request.

**Elsewhere.** The proofs of `GetLeaves` use consistency only for leaves, at a place that the parent header fixes. Streams, sync and backups link headers
by their parents or by inclusion. The conformance tests and the checker claim only that the accumulators are consistent. The manual now gives the whole check.

**Tests.** `test_the_command_refuses_a_given_up_version_that_begins_the_true_one` and the two after it.

**Cost.** No more requests, and one more confirmation to check in each.
