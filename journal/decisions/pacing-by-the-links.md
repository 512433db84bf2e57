# Pacing blocks by the links

After one slow commit, [a backlog became ever larger blocks](../bugs/full-relays-collapse-after-a-slow-second.md), and an overloaded network committed far less than it could. The window of 8 MiB and
the blocks of 2 MiB suit 1 Gbit/s, and are many seconds of a thin link. Refusing only after a wait of 2 s left about 4 s of work queued at twice the limit. All figures are simulated.

## What to measure

| Option | Outcome |
|---|---|
| A fixed small block, or holding back later | Each only moved the edge. The bug's page has the figures |
| Steer by the time to acknowledge | Not built. A slow disk looks like a full link, but needs larger blocks. Telling them apart by the least recent time fails under lasting overload, when that creeps up |
| **Steer by the time to cross** | Chosen. Each vote says how long its validator held the block, and the stub takes the rest of the delay, for the last of a quorum. |

The stub aims at 250 ms more than an idle crossing, and a block is a twelfth of the bytes that this allows. On fast links the old bounds are the tighter ones.

## What failed

Twenty validators on 11 Mbit/s, offered 10,000 tx/s for 4 s and then 2,000. One seed, or the range of two to four.

| Try | Through | p99 meanwhile | p99 from 2 s after |
|---|---|---|---|
| The allowance, with replicas refusing when the stub says that its queue is long | 4,012 tx/s | 4.0 s | 408 ms |
| It falls sooner, and the stub is more patient on full links | 3,950, and the stub's repairs fall from one copy to none | 2.7 s | 514 ms |
| Gaps between blocks too, since a trace showed bursts | 3,862 | 3.6 s | 790 ms |
| Certificates on the votes' lane | 4,325 to 4,400 | 4.3 to 5.1 s | 1.1 to 2.2 s |
| The same without the gaps | 4,338 | 4.2 to 5.3 s | 1.3 to 1.7 s |
| **And each replica refuses once its own offer has waited a third of a second on full links** | 4,238 to 4,312 | 1.5 to 2.1 s | 385 to 453 ms |

Blaming the bursts on the stub was a wrong guess. Certificates waited behind the shards that a relay had yet to send, so a whole window was acknowledged at once. The gaps then gained nothing, and were deleted.
With the links really full, offers queued on their senders' uplinks, where the stub could not see them. So the stub says only that links are full, and replicas judge the backlog.

## Twice the limit, among 120

Validators on 30 Mbit/s, so that 30 s fit in memory. One seed each.

| Offered | Through | p99 |
|---|---|---|
| 5,000 tx/s | All | 576 ms |
| 10,000 | 9,538 tx/s | 1.3 s |
| 11,000 | 10,450 tx/s | 1.7 s |
| 20,000 for 30 s | 10,553 tx/s, and 8,947 refused | 2.1 s, and 619 ms from 2 s after, at 5,000 |

The other rows are of 4 s, and the highest rate in them is taken as the limit. Overload of 1 Gbit/s links was not run. Where processors or disks are the limit, the older rules still apply, and a backlog may take over 2 s to clear.

## Paused processes

A slow engine or disk is left out of a crossing, but a wait for a member's loop is not. Four real validators ran flat out on loopback of a busy machine, with processes stopped for 350 ms in every 450, once each way.
With the stub stopped, the pacer gave 58,900 tx/s and 193 retries, against 64,200 and 85 before it. With all validators stopped, it gave 78,800 and 188, against 83,000 and 201.
At 10,000 tx/s the rate held and retries did not rise. No transfer failed, so this was left as it is.
