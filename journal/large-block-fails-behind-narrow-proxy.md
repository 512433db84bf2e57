# A member does not catch up past a large block behind a narrow proxy

**Found by** a model that was fixing [a slow peer's hold on a catch-up](one-slow-peer-holds-catch-up.md).

**How it shows.** Of four validators, one misses a block of 40 MiB and comes back behind a TCP proxy of 12 to 30 Mbit/s. In
six runs of seven it fetched the block again and again. Each time the link ended in the middle of the reply, with "one connection has
fallen too far behind the others" or an unexpected end of TLS. Release 0.3.0, and a narrow link with no proxy, were not tried.

**Likely causes.** `Link::OnPiece` resumes every connection at each piece that is in order, so the bytes held out of order pass their
limit. And the kernel seems to end a connection that is left unread for the link's 2 s.

**Attempts.** Raising that time removed only the second error. It is open, and has no test: it depends on socket buffers and timing.
