# Relays with nearly full uplinks collapse after a slow second

**How it showed.** An unrelated write shifted the schedule of `WideArea.WeakHostsDoNotCollapse`, which then gave 2,312 of 3,000 tx/s and a p99 of 3.1 s.
Shifting it back mended nothing. Of seeds 1 to 96, seven fail in that way: 36, 43, 66, 71, 76, 78 and 92. Six were run for 20 s, and none recovered. All figures here are simulated.

**Cause.** This is from traces of every message on seeds 36, 76 and 78. A relay in that case sends 10 Mbit/s of its 11 when all is well.

1. As the load begins, leaves fall late and ask for blocks. Relays give most of the first answers, and commits come to take over a second.
2. The stub cuts nothing while the oldest of several blocks under way is a second old (`Sequencer::WindowHasRoom`). The relays' uplinks then go partly unused: the busiest often averages 8 or 9 Mbit/s while the network falls behind.
3. When it cuts again, the whole backlog goes into one block. A relay passes on only a whole block, so the stub's link and the relay's work in turn, and that block takes over a second too. On seed 76, blocks of about 100 transfers gave way to ones of 1,500, 2,000, 2,350, 2,950 and 3,750, and in the end to the limit of 10,000.
4. The stub's patience assumes 10 MB/s, so it reminds leaves of a block that is still on its way. No leaf has it, so the reminder names the relays (`Roster::Holders`). They send it again, uncompressed, over the same uplinks: on seed 76 the four relays answered with 42 copies of blocks in half a second. `RepairBudget` let that pass.

Steps 2 and 3 are enough, since seed 76 falls behind before step 4 begins. The stub's uplink is half empty then, and no term ends. The standby took over only much later, and blocks grew to the limit again.

**What was tried first.** Each cell is the range of tx/s over six seeds, for 20 s. The first column has the first six failing seeds, and the others have seeds 1 to 6.

| Change | 3,000 offered | 4,000 | 6,000 |
|---|---|---|---|
| None | 950 to 1,775, p99 12 to 17 s | 632 to 1,575 | 778 to 1,590 |
| Blocks of at most 1,000 transfers | Five recover, and seed 78 gives 1,878 | Not run | Not run |
| The stub holds back after 3 s | All recover, p99 1.1 to 1.8 s | 1,250 to 2,862 | Not run |
| It never holds back by age | The same | 1,440 to 2,835 | 1,155 to 1,885 |

**Why none was taken.** Holding back later only moves the edge: an overloaded network still commits less than the 3,000 that it can. And that rule is what keeps waits within the clients' patience where disks are slow, which these runs do not test.
A fixed small block would cost fast networks their rate.

**Fix.** The stub [sizes its window and its blocks by their measured time to cross](../decisions/pacing-by-the-links.md), so a backlog leaves in small blocks that keep every link busy, and is more patient while they queue.
Blocks also go [in shards](../decisions/coded-broadcast.md), which spreads the relays' load over all validators. Holding back by age stays, for slow disks.

**Test.** `WideArea.WeakHostsRecoverFromASlowSecond` now makes the slow second itself, by stopping every disk for 1.5 s, and so needs no unlucky seed. Shards give those hosts more room,
so `WideArea.WhatTheLinksCannotTakeIsRefused` fills the links in any case, with 10,000 tx/s. Both passed on 20 seeds, with the seven that had failed, when they measured 4 s.
The lowest rate was 2,875 tx/s against a bound of 2,800, since a pause at either end of so short a time moves it. So they now measure 8 s, with the same bounds.
