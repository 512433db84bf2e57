# Spreading blocks to 300 nodes

The hard case is 39 of 120 validators losing power. The quorum is then all 81 that are left, so the
slowest one to notice sets the pause, and it must stay under 500 ms.

## Options

Only the last was built.

| Option | Reasoning |
|---|---|
| The stub sends to everyone | Its traffic grows with the network |
| A fixed tree, where orphans time out and try another parent | Each try fails one time in three. The unluckiest of 81 needs four or five timeouts |
| Two parents each | Twice the traffic, and one in nine still loses both |
| Gossip | Several copies of each block for each node, and a long tail |
| **The stub draws the tree in each bulletin, and reminds whoever is late** | It already hears every vote, so it knows who is late without any new message |

The stub cannot tell a dead relay from its orphans, and does not need to. It sends all of them a
reminder of about 120 bytes, the living fetch what they missed, and a prompt validator takes the
relay's place. Sending the block itself as the reminder would save a round trip, but would multiply
the traffic just when an overloaded network makes everyone late.

Followers are not needed for a commit, so the simple scheme of subscribing and timing out is enough
for them, and the stub never hears of them.

Relays are ranked by how soon their votes come. Across sites that puts them beside the stub, so a block
crosses between sites once, with no site named in any configuration.

## Votes

Collecting votes up the tree would cut the stub's messages, but not its bytes, since Ed25519 signatures
do not add up. It would also put two more relays in the path of each vote. So votes go straight to the
stub, which checks none until a quorum has come, and then only for the highest version.

## Measured in the simulation

120 real replicas on the simulated clock, which charges nothing for CPU, with disk operations of up to
0.3 ms and one transfer offered every 20 ms. Times are from submission to acknowledgement, and include
up to 24 ms of waiting for a block. One run each.

| Case | Mean | Worst |
|---|---|---|
| One site, 0.4 ms round trips | 15 ms | 27 ms |
| As 39 lose power, every third by number | 25 ms | 79 ms |
| Afterwards | 18 ms | 29 ms |
| Three sites, 80 ms round trips, where the floor is 160 ms | 176 ms | 190 ms |
| As 39 lose power, the first 39 by number | 218 ms | 383 ms |
| Afterwards | 178 ms | 191 ms |

For each block the stub sent 66 KB, nearly all of it 11 certificates, and received 34 KB. The busiest
replica sent 24 messages.

## Cadence

A certificate costs each node 3.6 ms, so the default gap between blocks grows with the validators, to
24 ms at 120. The stub also keeps it above a sixth of the time that blocks take to be acknowledged. A
slow network or a shared disk thus gets fewer, larger blocks without being told.

That was not enough. With 300 nodes on one disk, commits were slower than the longest gap, so the window
of 64 versions filled and a block took 28 s to be acknowledged. Clients gave up just before that and
retried, and for over a minute none was answered although the ledger kept committing. Bounding queues by
size had been the wrong guess, since what a client feels is time. The stub now also holds back while the
oldest block under way is over a second old, and a node refuses submissions once one has waited 2 s for
a block.

A sixth of the wait was also wrong for small networks on weak machines. The wait grows only once the
quorum's cores are full, so that rule settles exactly there, and any slower validator falls behind.

| Option | Result |
|---|---|
| A longer least gap for everyone | Reasoned only: fast machines would wait for nothing |
| Follow the slowest validator | Reasoned only: one bad disk would then slow every client |
| A small block waits for the last to be acknowledged, up to 25 ms | Chosen. It has nothing to tune, and blocks of 1,000 or more do not wait |

Four validators had one core each and a busy disk, and one shared its core with a spinning process.
At 15,000 tx/s, in three alternating pairs of 8 s:

| | Blocks a second | A validator's cores | Ordered to committed, p50 | p99 |
|---|---|---|---|---|
| Every 4 ms | 180 to 190 | 0.78 to 0.88 | 18 to 26 ms | 344, 244, 344 ms |
| Gathering | 76 to 95 | 0.61 to 0.65 | 11 to 13 ms | 344, 102, 290 ms |

Two pairs without the spinning process had a worse p99 with gathering, 61 and 102 ms against 26 and 43.
These tails say little. Other work shared the disk, and with the data in memory nearly all of the tail
lay in the first two seconds, while 120 clients connected. Afterwards p99 was 8 to 18 ms either way.

## The stub's inbound traffic

It was 0.75 MB/s with 4 validators and 1.7 with 120, which looked like growth. But 0.68 of that is the
transactions, and it was already 1.8 with 64. The least gap between blocks grows with the validators, so
the stub never gets over 5,000 votes a second. A test in the simulation now holds it to that. Leaving the
header out of a ballot would cut a vote from 290 bytes to about 100, but it changes a released message to
save 1 MB/s, and was not built.

## A validator that hears no stub

The stub sends straight to the first 11 validators, and to anyone who is late. One that was cut off
from it therefore got nothing, and nothing told it so. It stayed `serving`, 100 versions behind after
2 s, until a fresh read made it ask its peers.

Subscribing to a peer, as a follower does, would lag less. But released validators accept only
followers, and validators that subscribe to each other can form a ring that hears nothing. Instead it
asks one peer each heartbeat for its commit point, which released validators answer, and the code that
fills gaps does the rest. That is ten small questions a second for each validator, whatever the
network's size, and none while bulletins come. In the same test it now ends level with the others.
