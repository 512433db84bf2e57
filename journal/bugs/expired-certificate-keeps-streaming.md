# A stream outlived its reader's certificate

**Found by.** An independent model tester of the gRPC port, in 0.3.0.

**How it showed.** A stream that was opened before the certificate expired went on bringing new versions, though new calls
were denied.

**Cause.** The right was checked only when the call began.

**Fix.** A call knows the right that its method needs. It is checked before each message of a stream, and wherever long work
looks whether its caller is still there.

**Test.** `test_a_stream_ends_when_its_readers_certificate_expires` in `tests/e2e/test_unruly_callers.py`.

**Cost.** A look at the clock for each message.
