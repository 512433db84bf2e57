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
