# Python took no TLS file with a byte-order mark

**Found by** an independent model tester of the clients.

**How it showed.** It waited out its timeout, and called the nodes unavailable.

**Cause.** Its check skipped the mark, and gRPC does not.

**Fix.** It drops the mark from identities and nodes' certificates.

**Test.** `tests/e2e/test_python_identity_files.py`.
