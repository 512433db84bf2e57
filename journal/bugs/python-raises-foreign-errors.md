# The Python client raised errors that were not its own

**Found by.** An independent model tester of the clients.

**How it showed.** A name that was not UTF-8, a saved header that was cut short, and `close()` from another
thread each raised a built-in error. `put(key, None)` stored an empty value, and `open(name, None)` a balance of
0.

**Cause.** Input went to protobuf unchecked, and gRPC's error for a closed channel was not translated.

**Fix.** Names, values and numbers are checked first, and raise `InvalidError`. A closed channel is
`UnavailableError`, which leaves a submission in doubt.

**Test.** `test_malformed_input_is_refused_before_anything_is_sent` and
`test_closing_a_client_leaves_a_payment_under_way_in_doubt` in `tests/e2e/test_python_doubts.py`.
