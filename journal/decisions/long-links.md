# Links over long paths that lose packets

**Problem.** With CUBIC, 80 ms and one packet in 1,000 lost, a network committed 3,600 of 15,000 tx/s. One such
connection carries about 0.7 MB/s, and blocks of 64-digit names need 2.1. gRPC's streams give no way to choose a socket's congestion control, and
votes shared a stream with blocks. Members that moved to new addresses stalled commits for 19 s, because gRPC keeps a name's address for 30.

**Options.** Once the node [owned its port](front-door.md), these were reasoned about:

| Option | Objection |
|---|---|
| QUIC | Debian 12's OpenSSL has none, and operators would have to open a UDP port |
| Tell operators to turn on BBR | 120 operators must all do it, and some hosts do not allow it |
| Whole messages dealt over several connections | The stub drops offers that overtake each other, and a block that is overtaken is fetched again. One large block would still have one connection |
| Priority for votes within one connection | They still wait behind the socket's buffer, and behind every lost packet of a block |
| **Three lanes, each an ordered stream cut into numbered pieces, on as many connections as it proves to need** | Chosen |

Lanes go by a message's kind, not its size, since a small offer must not pass a large one. Connections are opened only for a lane that
backs up, because 16 for every pair of 120 validators would be nearly 2,000 on each.

## What each change gains

Four validators at two sites 80 ms apart, with 1,500-byte packets and CUBIC as the default. 124 clients offered 15,000 tx/s with 64-digit names.
The sites were network namespaces of one 32-core machine whose load average was 45 to 70, so differences in p99 of a few hundred ms are noise.
One run each of 20 s, or 10 s for the first, from one build with each change switched off in turn. 0.1% of packets were lost each way.

| BBR | Compressed | More connections | Votes apart | tx/s | Median ms | p99 ms |
|---|---|---|---|---|---|---|
| | | | | 4,725 | 6,400 | 25,831 |
| Yes | | | | 14,751 | 239 | 658 |
| | Yes | | Yes | 10,801 | 670 | 10,323 |
| | | Yes | Yes | 14,711 | 343 | 785 |
| | Yes | Yes | | 14,751 | 247 | 654 |
| | Yes | Yes | Yes | 14,749 | 248 | 992 |
| Yes | Yes | Yes | Yes | 14,831 | 231 | 590 |

So either BBR or more connections holds the rate alone. Compression alone doubles it, and with more connections takes 100 ms off the median.
The votes' own lane showed no gain here, since blocks and votes mostly travel in opposite directions. It is kept for the validators that relay
blocks, which four do not, and for large blocks.

At 1% loss the rate held too: p99 was 824 ms with BBR, and 1,966 without. I guessed that the tail was the climb from 1 connection to 16, which takes
four rounds of handshakes. Multiplying by four where BBR is refused gave 1,274 ms, and 586 at 0.1%, though in runs of 30 s on a quieter machine.

**A wrong guess.** I first called a path long if TCP's smoothed round trip was 4 ms or more. On a busy machine loopback reached 8 ms, so a
local cluster opened nine connections for each link and compressed everything, and its flat-out rate was 4 to 14% below 0.2.0's. The kernel's least
round trip has no such noise, but takes five minutes to show that a path has become longer. So a path is long by either: 4 ms of the one, or 30 of the other.

**Clients that ask a second node.** Once clients did that, six runs on a machine with a load average of 95 to 145 held the rate but had a p99 of 3.7 to 8 s.
Where the seconds were logged, all of it came in the first eight. A profile of the load generator showed over a third of its time in OpenSSL: each second attempt made a new
connection, and dropped it if it lost. A client now keeps four. The next two comparisons did not collapse with either build, so the gain is not measured.

## Partitions

TCP doubles its wait after each loss, so a connection that outlives a long cut sleeps through its end. A link is ended after 2 s without an
acknowledgement, and so is a dial, which leaves one SYN a second. Seconds from the link's return until a new payment was acknowledged, on
an idle ledger, where a healthy payment takes 0.2:

| Cut | 1.5 s | 3.3 s | 6 s | 12.5 s | 20.7 s | 150 s |
|---|---|---|---|---|---|---|
| 0.2.0 | 1.43 | 0.92 | 1.56 | 1.29 | 0.83 | 0.81 |
| Now | 0.95 | 0.94 | 1.23 | 1.96 | 1.08 | 1.51 |

So this is no gain here. The 13 s that 0.2.0 took between separate machines did not show in namespaces, and its cause is not known. What
has changed is that every wait in a dial is now this project's own, and none grows. A name is resolved at each dial, and the longest pause in a
rolling move to new addresses fell from 19 s to 0.25.
