# Putting weakened tests back

An independent model reviewer read the changes to tests between 0.3.2 and 0.4.0, and listed 25 that had lost strictness for no recorded reason, and twelve gaps.
Model developers who had not made those changes tried each in its old form. All verdicts here are model-made.

## Put back, and passing

| Test | What it has again |
|---|---|
| A size that is set later | It must free a quarter of the disk. Its full disk is 2 MB larger than it was, since the reserve has grown |
| The cold, retention, freeing, mending, import, range and shrinking sweeps | Every point, in the build without sanitizers. None failed |
| `Shrinking`, `PagedSweep.RollbacksThatKeepTheCache`, `WithPermits` | Their seeds and rounds |
| `WideArea`: weak hosts, and a bare quorum | A p99 under 1 s, and over 28 blocks a second in 3 s. Both are tight: over six seeds each missed once, with 1,011 ms and with 25 blocks. The other eight tests passed on all six. The suite still runs one seed |
| The `overload` case of `wide_area` | Its surge of 19,000. It is a measurement, and was not run again |
| A quiet version's size | 500 versions, beside the two cases of 75 |
| Read costs, and reading back | A case on sealed files beside the one on logs |
| The model test | A status must itself list what is held, a slow disk overlaps resyncs with fills, and a gap is accepted only after a refusal |
| The checker's rules for covers | A cover is rightly ordered again with its batch, but may succeed only once |
| "A log changed in a power cut" | It now holds while logs are pruned or cut too, for each file that is left |

## Put back, and failing until the system was fixed

- [`members submit` with no retry](../bugs/a-slow-validator-made-a-change-invalid.md).
- [The drop and 20 payments on a small disk](../bugs/status-advised-a-drop-with-nothing-to-drop.md). The payments also showed that [filling took the reserve](../bugs/filling-took-the-reserve-of-a-full-disk.md).
  They are out of that test again: it fetches nothing that a drop could free, and with sectors of 4 KiB they need 1.8 MB of its 0.7. `History.FillingInLeavesTheSpaceOfDroppedHistoryToCommits` commits 100 versions after a real drop.
  They are back in `test_what_filling_in_leaves_of_a_small_disk_holds_many_commits`, whose disk and history are both larger. Its first form passed with no margin at all, since a node that has just dropped its history fetches none. It now restarts the node, and fails without the margin.
- The test that filling takes no reserve passed whenever the node was not `disk_full`. It now needs that state, the free reserve and the old floor.

## Left as they are

| Test | Why the change stands |
|---|---|
| `Sealing.FreesAFullDiskFromWithinTheReserve` | The old workload fails, and must: its logs take 2.2 MB in all, and commits resume only once 2.1 MB more is free. Sealing ran to the end and freed 1 MB |
| `Tiers`, with half the size | Only sealed files count now, so the smaller size is what makes the node prune at all. The assertions are the same |
| The simulated small disk, with more bulk and a longer wait | The wait ends before the minute in which no write is allowed, which is as long as it was |
| Sealing is held off while a disk is filled | Sealing would free the disk before the test begins. It is on after the restart, where the assertion is |
| Tests that damage a chosen log, with sealing off | They test mending from peers. A node that has sealed those versions needs no peer, which other tests cover |
| A statement below a gap | It is compared from the floor again, but for keys that are absent there, whose deletions `Writes` may skip |
| Clients' short timeouts | The tests move the client's clock past the deadline instead, so each timeout still happens |
| Waiting for a status in `test_last_copies.py` | A status lists what is held as of the last heartbeat. The wait is in the set-up, and the refusal is checked as before |
| The fuzzer of vote records | A compressed block has many spellings. Terms and block hashes are compared instead |
| A change beside a failing pin is set up in a loop | The stub must refuse a change once a pin has failed, so the single try raced with correct behaviour. No assertion went |
| The oracle excuses an ended epoch's votes above its change | The rules drop those votes. `tests/sim/oracle_excuses_test.cc` plants the cases that are not excused |
| The oracle counts a second process's reports | The process that holds the seat is the validator. A planted case shows that its key still counts once |
| The checker lets an unhealed validator answer across a handover | It answers as a follower does, and the old rule failed at once. But the recorder had cleared every gauge, so no real status was ever judged unhealed. It keeps them now |
| Too little memory or no threads, and `inspect` after two cuts | These are known issues again, or fixed |

## Gaps

The Go client and its driver run under the race detector, and its handovers are fuzzed. Shards, pins, stamps and cards have fuzzers, the fuzzer of messages has seeds,
a cluster test lowers the fan-out, and an import runs on real threads. The new fuzzers found nothing in 100 s each.

All 256 mutants were run once, and 248 were killed. Three named tests that had moved. Two were killed by other tests than those they named: the random simulation no longer notices a discard at the replay limit.
Three needed better tests. One of those tests had never let its healer's first round begin, and so passed without its rule.

The dropped mutant of a key's changes across a gap between tables stays out. A second try to reach that guard, with a middle table and both catalogs lost, did not reach it either.
The mutant of the room that filling leaves is back. Two others went with the code that they quoted, and their successors are killed.

## Three more, in 0.4.1

A model's review of 0.4.1 found three tests that had been loosened with no reason given. The backlog's sizes below come from a copy of its arithmetic in a script.

| Test | In its old form | Now |
|---|---|---|
| `SealingBacklog.EvenIfOneBlockTakesTheSealerManyIntervals`, 1 MB raised to 4 | Ends with 2.55 MB | 1 MB, since [commits are slowed sooner](../bugs/large-blocks-outrun-a-slow-sealer.md). Slowing them more instead also met it, but left the peak at 3.1 MB, where it is now 1.4 |
| `test_the_ledger_goes_on_after_a_resync`, 15 s raised to 60 | Passed, in 11 s. Ten of those are the rounds in which validators make sure that nobody holds the certificate | 15 s. A case that was added later holds the resync up for 5 s and misses 15 s by that, so it gets those 5 s more |
| `WithoutLogs.NoReadTakesALargeValueThatItDoesNotGive`, `Get` replaced by `Peek` | Failed, with 2.0 MB read where 0.3 is allowed | A known issue, with the old bound. A [checked value](../bugs/a-changed-sealed-value-is-served.md) is hashed with its neighbours, and tables hold no hash of a large value, so the fix needs a new format. Another test bounds `Get` to one read of each |

## After 0.4.1

A model that had made none of the changes read those to existing tests, and traced two simulated tests that had been changed after they failed. Both are back in their old form, and pass.

**`WideArea.WeakHostsDoNotCollapse`** had been lengthened from 4 s to 8, after a p99 of 1,011 ms against its bound of 1 s. That run was repeated with every message logged.
The seven longest waits were all at one validator, whose host stood still for 567 ms. It then worked off its backlog of blocks at 1.6 times the ledger's rate, which is all that its link of 11 Mbit/s allows, and that took 700 ms more.
No term changed, it asked for no block again, and the quorum committed those submissions 350 ms after they were cut. The test's clients never leave a node that keeps them waiting, as real ones do.
Of 17 seeds on later code one misses, with 1,001 ms, and there too one host had paused, for 638 ms. The test's own seed gives 665 ms.

**`WideArea.ABareQuorumsStallsDoNotSpaceItsBlocksOut`** had been changed to the median of three seeds. It counts the blocks that are certified in 3 s, and needs over 84.
Of 16 seeds three miss, with 81, 84 and 84. In those the stub cut 85, 90 and 87, never more than 49 ms apart, and no term changed. A pause held up the last certificates, so that 6 to 9 blocks lacked one at the end, where 3 did at the start.
With the fault put back, which is an interval that leaves nothing out for stragglers, eight seeds certify 62 to 76. The test's own seed gives 89, and 69 with the fault.

So neither miss was the system's fault, and both tests remain tight. Pauses and losses are drawn from one generator, so any added message or disk call can deal them again.

| Other test | How it had been loosened | Now |
|---|---|---|
| `test_a_node_answers_while_it_repairs_its_state` | It went when its known issue was narrowed to lost files, and no test read from a node whose repair of the state was held up | Back, and passing |
| `BadPages.EmptyTheCacheAtARollbackOfTheVersionThatMetThem` | It was given a peer to mend from | It needs none, and has none |
| `Retention.ASizeKeepsAboutThatMuchHistory` | Bases no longer counted, so one that leaked would pass | They may grow only by the state's size. The old form misses by 1.5%, since 16 tiny bases take 459 KB in format 5 |
| `PagedCosts.PruningFreesDeletedKeysAndTheirHistory` | Their indexes no longer counted | They may not grow |
| `SnapshotCrash.Gap30_AChunkDamagedOnDiskIsFetchedAgain` | Nothing was read until a scrub had run | The state is compared before it too. The old form fails: a sync can end with a bad sector that parity can mend, which `verify` reports until the scrub has mended it |

These changes stand. `Shrinking.AMergeThatFillsTheDiskStopsNoStart` no longer fails the write of an index, since a merge writes none. `PruningSweep` leaves bases out only of its check that pruning frees something, and still counts their files.
`HardRepair` waits in its set-up for the scrub to name both stores. Tests that damage a base spoil two sectors, since parity mends one. The test of a thin bucket heats its key more, and now also checks that the page had to be read.
The model test expects `pruned` for a backup whose gap begins above the first version after the permits. Permits are given at the newest version backed up, so it accepts no gap that spans two eras.
The former tests of the seven known issues that were removed pass with their assertions, and three have gained some.
