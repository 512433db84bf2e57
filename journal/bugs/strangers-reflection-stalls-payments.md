# Strangers' reflection requests stalled payments

**Found by.** An independent model tester of the gRPC port, in 0.3.0.

**How it showed.** 200 strangers each sent 64 KiB of reflection requests, once. A listed client's payment took 31 s.

**Cause.** Each request encoded the descriptors afresh, even after its stream had been refused, on the one thread that read
and wrote for all callers.

**Fix.** The descriptions are encoded once, and a refusal takes effect at once. Any cheap frame can be sent in bulk, so
strangers also have a thread and an admission of their own.

**Test.** `test_a_flood_of_reflection_does_not_hold_up_payments` in `tests/e2e/test_unruly_callers.py`.

**Cost.** One more thread.
