# A certificate with only a common name locked Go clients out

**Found by** an independent model tester of the clients.

**How it showed.** After `renew --from` with a certificate that had `tallyfold` only as its common name, Go alone could not connect to that node.

**Cause.** Go's own check ignores the common name, where OpenSSL and gRPC fall back on it.

**Fix.** The client makes the same check itself, and lets the common name stand.

**Test.** `test_every_client_takes_the_name_as_a_common_name`.
