# Strangers that never read got a node killed

**Found by.** An independent model tester of the gRPC port, in 0.3.0.

**How it showed.** 113 connections with no certificate each filled their socket, and then opened and cancelled 2,000 calls. A
node in a control group of its 256 MiB was killed.

**Cause.** A refusal stays in nghttp2's queue after its stream has gone. The bound on that queue was for each connection, and
came to nearly a MiB.

**Fix.** The queued frames are counted over all the connections of one kind, and past 8,192 the connection with the most is
closed. A connection that may not read also gets 4 KiB encoded at a time, and the kernel keeps little unsent for any client.
Pausing reads instead was rejected, since one TLS record can already hold 650 calls.

**Test.** `test_strangers_that_call_on_without_reading_take_little_memory` in `tests/e2e/test_unruly_callers.py`.

**Cost.** None was seen.
