# Cancelled reads made a payment run twice

**Found by.** An independent model tester of the gRPC port, in 0.3.0.

**How it showed.** A stock gRPC client cancelled, or let time out, over 1,000 calls on one connection, and sent unnumbered
payments on it. 11,200 calls were answered OK, and 11,323 were paid. No fault was needed.

**Cause.** nghttp2 guards against rapid resets by queueing a GOAWAY that names the newest stream, but it takes new streams
until that frame has been sent. The node gave those to handlers. The GOAWAY then told the client that they had never been
processed, so gRPC sent them again by itself.

**Fix.** The guard is lifted, since the node bounds what cancelled calls leave behind. That alone would depend on nghttp2
having no other such path, now or later. So the connection also looks at each frame as it is encoded, and closes in place of
sending a GOAWAY or a REFUSED_STREAM that covers a request which has reached a handler.

**Test.** `test_a_payment_behind_a_thousand_cancelled_calls_is_answered_and_not_disowned` in
`tests/e2e/test_unruly_callers.py` puts the last resets and the payment in one TLS record, which forces the order.

**Cost.** None.
