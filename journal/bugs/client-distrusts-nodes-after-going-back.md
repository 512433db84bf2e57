# A Python client that outlived going back distrusted the nodes

**Found by** an independent model tester of the fixes to payments.

**How it showed.** After `restore --go-back`, a living client's payments ended with `VerificationError` or in
doubt, not with `SequenceError`, while the ledger was below the client's last version. No payment was wrong.

**Cause.** The client refuses a fresh read from before a version that it was told of.

**Fix.** Dropping that check would let one node replay an old proof, and so make the client disown a payment that can still
run. The client now needs evidence, and `_freshness.py` holds the whole rule:

- A certificate of a later era lowers what the client knows to that certificate's version. From then on no certificate of an
  earlier era counts, so a lower bar lets no given-up answer in. A node confirms old versions by its newest certificate, so this costs nothing.
- An idle ledger has no such certificate. An answer from before the client's own payment then counts if a quorum of the validators
  gives that very version as fresh. This lowers nothing, so each such answer is put to them again.

**Options that lost.** Lowering the bar on a quorum's word: a false node could then replay any given-up version above it. Taking a
quorum's word against the client's earlier read: one node may commit a version before a quorum has, so reads could go backwards.

**Failed attempts.** Refusing an earlier era only from the new one's first, or lowest, certificate on let in the given-up versions below
it, as an independent model tester showed.

**Tests.** `tests/e2e/test_python_going_back.py`, and `test_a_client_is_told_of_going_back_while_the_ledger_is_below_its_version`.

**Cost.** A replayed old answer makes the client ask every validator before it moves on. A client that may not
read from the validators, gets errors until the first commit after going back. One with `verify=False` that has only read gets them until the ledger passes what it saw.
