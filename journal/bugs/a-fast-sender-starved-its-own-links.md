# A fast sender starved its own links

**Found by** a run of the tests under the address sanitizer.

**How it showed.** `PeerTransportTest.StopsInTheMiddleOfTraffic` once delivered only 161 messages in its whole wait.

**Cause.** By reading: each message is posted to the loop, which serves its sockets once between batches of posted work. If the sender is the faster, every batch is longer than the last. The bound on what waits in links had made each message dearer for the loop.

**Fix.** Messages are dropped while 32,768 wait for the loop, as they are when a link's queue is full.

**Test.** That test, unchanged. Side by side on a busy machine it took 9 to 10 s with the fix, and 59 s or more without, in three runs of each.

**Cost.** Those drops are not counted in a peer's traffic.
