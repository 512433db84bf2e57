# A member never caught up past one large block on a narrow link

**Found by** an independent model tester of state and sync.

**How it showed.** Of ten validators, one missed a block of 40 MiB and came back behind a loss-free link of
100 Mbit/s. It stayed at its old version, with its link full of replies that it threw away. An empty node
never synced while such a block was the newest.

**Cause.** A call's timeout covered the whole transfer. It doubled for each peer separately, and with many
peers the fetch ran out of patience, and began again, before any peer had a second try.

**Fix.** `links::Peer::OnTimeout` lets a call go on while its reply, or one reply ahead of it on the lane, keeps
arriving. The reply must bring 256 KiB within each timeout, so a peer that trickles is still given up.

**Test.** `PeerTransportTest.ACallOutlastsItsTimeoutWhileItsReplyArrivesButNotForATrickle`.

**Cost.** A slow peer can hold one request for as long as its reply takes at that least pace (but see
[one-slow-peer-holds-catch-up.md](one-slow-peer-holds-catch-up.md)), and a fetch that is
cancelled waits for the reply that is under way.
