# A pool's thread got an earlier payment's receipts

**Found by** an independent model tester of the Python client.

**How it showed.** A doubt was settled through its `InDoubt`, on another thread. For the next doubt, `client.settle()`
on the first thread gave the earlier receipts.

**Cause.** A thread's own submission came first, even when its ending had been given out.

**Fix.** Such a submission counts only while no other is in doubt. Otherwise the call raises `UnsettledError`.

The first try did so for any submission whose ending had been given out. That refused an owner whose submission another
sender had finished, as an existing test showed. So it applies only once the submission's own `InDoubt` or error has been used.

**Test.** `test_a_doubt_that_was_settled_elsewhere_does_not_answer_for_the_next`.

**Cost.** None.
