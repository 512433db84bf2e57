# A refusal was taken for proof

**How it showed.** The only node passed a payment on and refused it. Both clients said that it had not run.

**Cause.** A node that holds a request can send it at any time.

**Fix.** The ending `Refused`, and the exit code `unsettled`. See [the decision](../decisions/proving-that-a-payment-did-not-run.md).
At first a refused payment that had run blocked only one call, perhaps another thread's, and a bare `settle()` returned nothing, so a retry paid twice.
A model-labelled review found that. It now blocks until it is settled.

**Test.** `test_the_only_nodes_refusal_does_not_say_that_a_payment_did_not_run`, and the tests of refusals in `tests/e2e/test_python_doubts.py`.
