# A payment that was disowned after going back ran later

**Found by.** An independent model tester that checked a record of clients' requests.

**How it showed.** After a restore gave up one of a client's payments, one copy of its next was `out_of_order`,
and was reported as not run. Another copy ran once the client had filled the gap.

**Cause.** The Python client ignored its attempts in doubt when it met `out_of_order`.

**Fix.** A client with a default name takes a new one, once it has [used up the numbers](a-left-name-runs-what-did-not-run.md). Under a chosen name the
submission stays in doubt while any attempt is. Filling that gap with empty writes was rejected, since the
program may want to send its lost batches again under their numbers.

**Test.** `test_a_payment_that_is_disowned_after_going_back_never_runs` in `tests/e2e/test_python_doubts.py`.
