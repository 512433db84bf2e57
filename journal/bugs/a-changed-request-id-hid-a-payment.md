# A changed request id hid a payment

**How it showed.** A test's relay passed a request on without its `request_id`. The Python client then said that a payment had not run, though it had, so a caller would have paid again.

**Cause.** The client dropped a proved receipt whenever the node credited it to another request. Nothing proves that, and a false node can make honest ones say it.

**Fix.** The receipt is kept and marked `contested`. `submit` still raises `SequenceError`, so a twin's payment does not pass for the caller's own.

**Test.** `test_a_payment_that_is_passed_on_without_its_id_keeps_its_receipt`.
