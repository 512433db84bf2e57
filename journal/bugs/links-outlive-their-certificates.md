# Links outlived their certificates

**Found by** an independent model tester of the port.

**How it showed.** Twelve seconds after a follower's certificate had expired, a payment through it ran, and it still got new versions.

**Cause.** A link's dates were checked only in its handshake. Those of a client were already checked at each call.

**Fix.** While a peer has a link, `Peer::WatchDates` wakes when its certificate ends, and once a minute in case the clock is set. It closes
that peer's links, and no new one opens.

**Test.** `test_a_member_loses_its_links_when_its_certificate_expires` in `tests/e2e/test_certificates.py`.

**Cost.** A member whose certificate lapses now drops out within two seconds, and not at its next dial. Those that `keygen` makes never lapse.
