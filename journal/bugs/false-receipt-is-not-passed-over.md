# A false receipt was not passed over

**Found by.** An independent model tester of the stated limits.

**How it showed.** A receipt that pointed at no transaction made `receipt()` raise `NotFoundError` beside three
honest nodes.

**Cause.** The true `not_found` for the false place was taken for the answer.

**Fix.** It is a `VerificationError`, so another node is asked.

**Test.** `test_a_receipt_that_points_at_nothing_is_a_lie` in `tests/e2e/test_client_refusals.py`.
