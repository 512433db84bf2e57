# One malformed payment blocked a client for good

**Found by.** An independent model tester of the clients.

**How it showed.** An empty payee, sent while one node was late, left the Python client in doubt through every
`settle()`.

**Cause.** The late attempt stayed in doubt, and no node would ever take the request.

**Fix.** The client checks names and values before it sends. If the nodes still call a request in doubt invalid,
as for the network's limit on a block, it uses up the numbers with empty writes. Believing the refusal instead
would let a false node disown a payment that it had passed on.

**Test.** `test_malformed_input_is_refused_before_anything_is_sent` and
`test_a_refused_request_that_is_in_doubt_is_given_up_for_good` in `tests/e2e/test_python_doubts.py`.
