# What became of the weakened tests

**Found by** an independent model reader of the project's history, who listed the tests that had been loosened, disabled or
given more room, and the checks that were never run.

| Test | What had happened | Now |
|---|---|---|
| The simulation's rare seeds | They no longer played the schedules that had failed | [A test forces the order](two-weakened-simulation-tests.md) of the one that found a bug. The other had found an error of the oracle |
| A simulated restore that fails twice | The disk was wiped, and nothing was said | It is a violation, unless the member was told to execute wrongly and the restore refuses as `mismatch` |
| Restarts among 120 validators | Disabled | They run in every optimised build, for 90 s each. The sanitizers run those of 7 |
| The pause when restarts end the term | Once validators could rejoin, those tests ended none, and only an idle ledger of 7 counted terms | The same two schedules and bounds also run on a ledger that is too quiet to rejoin, with 7 and 120 validators |
| The model test's oracle | Loosened in five places | See below |
| The largest requests | Given twice the memory | They run at both sizes, with the largest request that each allows, and check the peak. The old 60 MiB is over the limit on a block at 256 MiB |
| Few blocks are under way when commits are slow | Five allowed, not four | No rule gives four, so that is not back. [The rules themselves](two-weakened-simulation-tests.md) are checked at every cut, beside the five |
| A batch of large values | Three, not seven | Seven, within the bound |
| The scrub with no time for a pass | Moved away from the thread sanitizer | Moved back. It takes five minutes there |
| A twin's identical payment | The twin was kept from the relay | That stays. The relay's hook makes the twin pay, so a twin that used it called itself. No assertion changed |
| Tests that need mounts, control groups, namespaces or AIO | Skipped on any failure of their set-up, a missing tool or a missing allocator | Skipped only where the kernel refuses or a sanitizer is linked, and each skip is printed |
| Checks that were never run | Mutants, long names and slow members under the checker | See below |

## The model test

- A backup of other opening balances must be refused again. A warning no longer passes.
- An outage lasts for its whole step again. A client that waits for the only holder of some history asks the other nodes
  alone, and must get the whole answer after the step. The model first checks that no node that is well holds it.
- A stranded node's disk is replaced only if no peer holds what it needs. The one exception is the follower that
  `forget_in_turn` keeps paused, for which the old test waited in vain.
- Members are again started as soon as a killed process lets go of its pid file. The test waits for the end only before
  it touches their files. 300 such restarts in a row passed.
- A backup's `pruned` is still judged against the first hole among the backups. With no hole that is the old check, and with one the old
  check refused a true report.
- The two faults that it cannot reach have `Restore.DamageToAnyFileOfItsOwnWorkCostsOnlyTime` and
  `test_a_restored_network_goes_on_after_the_term_of_its_backup`.

## Checks that had not been run

`chaos` now takes names of hex digits. A minute of every kind of fault with 64 digits showed no violation, and
`test_chaos_slow_members.py` checks such a record beside slow members.

All 160 mutants were run, and 156 were killed. Nine of those had never been built, because the script left out the
gRPC layer, so a whole run stopped at once.

| The other four | Cause | Now |
|---|---|---|
| `restore-names-the-newest` | It no longer compiled | Killed |
| `node-ahead-proves-its-history` | Its test reached the comparison another way | Killed by a test of a validator with no stub |
| `halt-leaves-new-device` | A later guard covers a directory that is gone | Killed by a test of one that was only emptied |
| `repair-probes-peers` | A stricter check took over the case that its test makes | **It survives.** The probe now guards only a stray segment and an empty folder |

## Left open

The test of the largest block over a large state has 4 million accounts, where the failure had 20 million. At 20 million
it takes over a minute, and its deadlines fail on a busy machine, so `TALLYFOLD_LARGE_ACCOUNTS` still selects that size. With numbered names
the node peaked at 448, 449 and 513 MiB of 512, and was never killed. The last figure counts about 23 MiB of the program's own pages, and is not explained.
The one run with 64 digits missed a deadline.

**Cost.** About five minutes of `.ci/run`.
