# A member did not catch up past a large block behind a narrow proxy

**Found by** a model that was fixing [a slow peer's hold on a catch-up](one-slow-peer-holds-catch-up.md).

**How it showed.** Of four validators, one missed a block of 40 MiB and came back behind a TCP proxy of 12 to 30 Mbit/s. It fetched
the block again and again. Each time the link ended in the middle of the reply, with "one connection has fallen too far behind the others" or an
unexpected end of TLS.

**Causes.** A proxy's buffers put a lane's connections megabytes apart.

- The reader left a connection that was ahead unread, but resumed it at every piece that came in order. So what it held grew to the limit that ends a link.
- Linux counts a window that stays shut towards `TCP_USER_TIMEOUT`, although the other end answers. So the sender ended a connection that was left unread for 2 s.

**Fix.** A connection stays unread until its early piece has had its turn, or there is room again. While a connection's window is shut the
sender lifts its timeout, and ends the link only if the whole lane takes nothing for 10 s. The member now serves after 20 s at 30 Mbit/s, and 37 s at 12.

**Options that lost.** A longer timeout for all would slow the end of every outage. A window from end to end would bound the skew, but
changes the protocol and caps a long link's rate.

**Tests.** `test_a_link_waits_for_a_connection_that_is_far_behind_another`, and
`PeerTransportTest.ALinkOutlastsAWindowThatIsShutForAWhileButNotForGood`.

**Cost.** What waits for a frozen member is dropped after 10 s, not 2.
