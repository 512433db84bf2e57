# One slow peer held a catch-up that three fast peers could serve

**Found by** an independent model tester of the fixes made after 0.3.0. No release had it.

**How it showed.** A follower fetched blocks of 16 MiB, and the link that carried the first dropped to 200 KB/s. After 50 s it
was still at version 1, with three fast links idle.

**Cause.** A call had come to go on for as long as its reply kept arriving. The pool of sources learns of slowness only when a
call ends, and large blocks are fetched one at a time.

**Fix.** `links::Peer` gives up a reply that would need over eight more timeouts at its pace, and the pool then asks another
peer. It closes the link, since nothing else stops the reply. The narrow link may be the node's own, so only two replies are given
up until one as large has arrived. The count is the transport's, so it outlasts a fetch that begins again.

**Rejected.** Asking a second peer alongside, which holds two large blocks in memory and halves a narrow link. Longer timeouts
for later tries, which also wait longer for a silent peer.

**Test.** `PeerTransportTest.TwoRepliesThatCrawlAreGivenUpAndTheThirdIsAwaited`.

**Cost.** On a node's own narrow link, each block that takes over about 20 s takes about 8 s more, and two links are dialled
again. Messages that were on them are lost. If the first three peers asked are all slow, the third is awaited.
