# Go took no TLS file with a byte-order mark

**Found by** an independent model tester of the core.

**How it showed.** `LoadNetwork` found no PEM data in files that the commands and the Python client take.

**Cause.** Go looks for a PEM block only at the start of a line.

**Fix.** It drops the mark from identities and nodes' certificates.

**Test.** `TestTLSFilesMayHaveAByteOrderMark`, which failed before.
