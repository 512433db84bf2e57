# A request that could not be parsed got `internal`

**Found by.** A model that checked the manual's promises against 0.3.0.

**How it showed.** The manual gives `invalid` for a malformed request, and says that such a submission ordered nothing.
`internal` leaves a caller in doubt.

**Cause.** The server had copied the code that gRPC's own gives.

**Fix.** It is `invalid`, and so is a call that ends before its request.

**Test.** `test_a_request_that_cannot_be_parsed_is_invalid` in `tests/e2e/test_unruly_callers.py`.

**Cost.** None.
