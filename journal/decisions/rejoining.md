# Healing without ending the term

**Problem.** [Healing](healing.md) closed the term at every start, which is two round trips with no votes. Among 120 operators some machine is always restarting.
With ten validators at three sites, one restart cost a client 559 ms against a goal of 450, and a rolling restart 1,303 against 700. The new rule also had to hold against a stub that lies.

## The rule

A healer must never again matter to a vote that it has forgotten. Closing the term does that. So does committing past every such vote, if it can tell where those end.

| How it knows | |
|---|---|
| The stub names its seat in a bulletin, and it commits that block | A study's design, and sound with an honest stub. A liar names an old block |
| Its boot id is inside the block | Reasoned to be sound, and it heals in one commit. It needs a new kind of transaction, which every reader of the ledger would meet, and spends versions on an idle ledger |
| It commits one version beyond all that a quorum has logged | **Our first idea, and wrong.** A stub can collect its votes far ahead, and show those blocks to nobody else. Two validators that are emptied in turn then each vote twice |
| **No vote leads its voter's commit point by over 32, and it commits 32 beyond a quorum's logs** | Chosen. It needs no new format and no word of a stub's, and the argument speaks only of version numbers |

The price is that a validator votes and serves 32 blocks later, which is about 1.3 s at 25 blocks a second. That runs while it catches up.
The lead is half the stub's window, because a validator commits about halfway to the acknowledgement. With 16 the wait would halve, but the blocks that are cut during a stall of a second would need a second round trip. That was reasoned, and not run.

The stub is asked one thing: that it knows the seat. Otherwise it would go on counting an earlier process with that key, after every validator had stored the seat and the key had stopped counting as lost.

### The old rounds needed a third

Their closing was never synced, since whoever restarted would close the term again. Now a validator can close it for a healer, restart, and rejoin it, and so can the next. The healer then believes that a term is closed which goes on.
Its own forgotten votes are still covered, so we nearly left it. But that term's stub never learns its seat. With seven validators and a twin the model forks in about 100 steps.
Syncing the closing would not survive an emptied disk. So the closers answer once more under the same boot ids. That adds a round trip to such a start, and nothing to the pause.

## When it waits

| Option | |
|---|---|
| The stub cuts empty blocks for a healer | Every start would then rejoin, but it spends 32 versions on a ledger that nobody is waiting for |
| Wait for any ledger that commits | At one block a second, a validator would be out for half a minute to spare one request 200 ms |
| **Wait at four versions a second or more** | Chosen. The answers say so at once, so a start on a quiet ledger takes no longer than before |

It gives up when no certificate has come for a second, since the ledger may need its vote. While it is too far behind to vote anyway it allows three, as a real bare quorum once paused for 1.1 s.

## The model

Complete searches with rejoining end only at small bounds, so the model gained random schedules.

| Attempt | What it found with a clause left out |
|---|---|
| Single steps, with odds drawn for each walk | Nothing in seven tries. A walk took 70 steps, and hardly finished a round |
| Whole errands, broken off and resumed | Two of twelve, each a fork of 40 to 55 steps |
| **And a check that a quorum keeps each promise** | Five of ten, each within a second, since that fails long before a fork |

So these walks are evidence and no proof. They miss four clauses that fixed schedules show to be needed: `healer-boot-ids`, `healed-tell`, `joins-their-term` and `third-round`. All six new clauses have a schedule that forks without them.

| `check_agreement promises lead=1 begun` and | Kind | States or steps | Violations |
|---|---|---|---|
| `terms=1 versions=3` | Complete | 1.4 million | None |
| `terms=2 versions=1` | Complete | 6.2 million | None |
| `terms=1 versions=2 twin` | Complete | 4.7 million | None |
| `terms=1 versions=2 images forks-only` | Complete | 0.3 million | None |
| `terms=2 versions=2 forks-only` | To 32 steps | 15 million | None |
| `validators=7 terms=3 versions=3 healers=2 restarts images pins` | 500,000 walks | 40 million | None |
| The same with `twin`, and no images or pins | 500,000 walks | 33 million | None |
| `terms=3 versions=3 healers=2 restarts images twin` | 500,000 walks | 20 million | None |
| `lists=abcd,abce epochs=011 versions=3 healers=2 restarts images onward`, with and without `twin` | 50,000 walks each | 2 million each | None |

The first walks across a change certified nothing after it, and passed for that reason. Each search prints how far it got, and one more errand mended that.
Only the bound is shared with the node. The healer's waits are not modelled, since safety depends on none of them.

**With a lying stub.** The search checks that a validator which has rejoined has no counted vote above its commit point, whichever chain that was for. The model of liars then takes that as given, for its one version, and lets such healers rejoin among stubs that order two chains and hoard grants.
Its complete search of four validators and two terms finds no fork, and finds one without either the bound or the term. No single model has both several versions and a liar.

## What it gains

| Simulated, one seed | Before | Now |
|---|---|---|
| Ten validators at three sites, one restarts: the worst wait, which is 273 ms with no failure | 501 ms, one term | **274 ms**, none |
| 11 of 36 return at 80,000 tx/s: p99 meanwhile | 746 ms, one term | **453 ms**, none |
| The same: until all serve | 10.4 s | 10.6 s |

While those 11 were away the p99 was 474 ms before and 526 now. Nobody heals then, and the two runs draw different losses, but no second seed was run to show that this is chance.

On real processes `failover.py` showed no change of term in any restart, rolling restart or return of a third, unless the machine was so starved that a run with no failure had one too. Its waits mostly show that machine, which had two to six times as much work as cores.
These are single runs at 300 tx/s, a tenth of the usual rate, in its calmer minutes.

| Worst wait in ms | Goal | Rejoining alone | And clients that come back |
|---|---|---|---|
| Nothing fails | 350 | 337 | 346 |
| One restarts, or is killed | 450 | | **483**, 442 |
| All restart in turn | 700 | **1,150** | **811** |
| Three die, and return | 1,000 | | 969 |

**Wrong guess.** We took the terms to be all of a rolling restart's cost. But `load` shunned each restarted node for 30 s, so a site's clients gathered on its last node, and then all went to far ones at once, each with a new handshake.
A node of its own site that fails promptly is now shunned for a second. One stale connection still sent everyone away for that second, so those are dropped too, which the table's runs lacked.
That changes only `load --start-at`. The Go and Python clients know of no near nodes, and pay that handshake whenever they move to a far one.

What is left of one restart is the client's: a request that was under way is sent again, and waits for a second commit.

## A bare quorum

[Real runs](where-the-time-goes-in-a-network.md#what-to-change-first) blamed one starved survivor, larger blocks and the returners. `wide_area returning-starved` now has a survivor that works three times more slowly, and pays 9 ms for each block.
Three of its ten validators die and return. Each cell is the p99 from the deaths until all serve, in ms, with each change alone.

| Offered tx/s | 40,000 | 48,000 | 54,000 | 66,000 | 80,000, beyond the survivor |
|---|---|---|---|---|---|
| Rejoining alone: six blocks under way | 471 | 486 | 538 | 659 | 1,581 |
| Twelve while the quorum is bare | 460 | 475 | 496 | 575 | 1,216 |
| Twenty-four. The least interval then decides | | 475 | 496 | | |
| Three | | | | 764 | 2,999 |
| Returners know their lag before they serve. Dropped | 470 | 487 | 538 | 659 | 1,581 |

Smaller blocks cost the returners up to 1.8 s more, since each has more versions to replay. One with little memory then missed the 8 s of `WideArea.AReturningValidatorWithLittleMemoryServesWithinSeconds`, where no survivor is slow.
**So the stub cuts them only while the last vote of a bare quorum comes well after the usual share.** That was run on a later build, with more seeds, which also showed how much is chance.

| Rate and seed | 54,000, 1 | 66,000, 1 | 66,000, 2 | 66,000, 3 | 80,000, 1 | 80,000, 2 |
|---|---|---|---|---|---|---|
| Six | 543 | 766 | 1,082 | 691 | 779 | 1,569 |
| Twelve when held up | 696 | 726 | 730 | 765 | 660 | 1,363 |

It gains where the survivor is near its limit, and below that the runs show nothing. Only that survivor is charged for each block, so on real hosts the gain may be less.

Two more changes were not built, since nothing here could show that they pay.

- **Returners that fetch from followers and each other first.** The simulated p99 during a return is no higher than before it. It prices the bytes that survivors send, but not their reading.
- **Stopping the sealer on a survivor that lags.** It already gives way while the quorum is bare, but still had 0.6 cores on real hosts. The simulation does not make sealing and commits share a processor. This is the next thing to try on separate machines.

So the 4.7 s of 120 real validators has not been measured again, and a survivor that cannot keep the rate still sets it.
