# The schedule of CI

**The problem.** `.ci/run` ran its stages one after another, in 37 to 45 minutes on 32 cores, and stopped at the first
failure. Some end-to-end tests failed now and then. The goal is 25 minutes with every test kept, and a flaky run counts as
worse than a slow one.

Samples of each stage, from a throwaway prototype, gave this estimate: about 37,000 core-seconds, or 19 minutes of 32 cores.

| Stage | Minutes |
|---|---|
| End to end, 703 cases on 6 workers | 12 to 18 |
| Tests under ASan | 6 to 9 |
| Tests under TSan, of which one scrub test takes five | 6 |
| Six cold builds | 6 |
| clang-tidy | 2.5 |
| The rest | 3 to 4 |

So half of the time went on idle cores: the end-to-end tests mostly wait, and each other stage ends with a few long jobs.

## The schedule

`scripts/stages.py` runs the stages of `tests/stages.toml`, and `.ci/run` adds those of `.ci/stages.toml`.

| Priority | What | Jobs on 32 cores |
|---|---|---|
| Normal | Formatters, and the build of `tallyfold` | 32 |
| Normal | End-to-end tests | 10 |
| Normal | C++ tests on the real clock, fuzzing, embedding | 5 for each stage |
| Idle, two stages at a time | The other builds, sweeps and simulations, clang-tidy, clippy | 32 for each stage |
| Quiet: last and alone | End-to-end tests marked `quiet` | 6 |
| Quiet | End-to-end tests marked `alone` | 1 |

A core counts only if it has 3 GiB of memory. Below 8 cores the stages run one at a time, all at normal priority.

## Options

| Option | Finding |
|---|---|
| Tune ASan | It gained little in the prototype |
| Every stage at once | Not run. Six stages of 32 jobs could mean 192 compilers, and each long test would get a sixth of a core and near its limit of 30 minutes |
| 14 to 16 end-to-end workers | Not needed. On a heavily loaded machine the suite took 91 minutes of one worker, 9 of them in the quiet tests. So ten should finish well before the idle stages do, and fewer clusters disturb each other less |
| A session of its own for idle work | Wrong on a kernel with autogroups, which shares time between sessions before it looks at priorities. A new session would weigh as much as a member, which `cluster up` detaches into its own. So idle stages stay in the runner's session |
| `nice 19` | It works. On one core for 3 s, a spinner at nice 19 got 0.04 s beside one of its own session, and 0.01 s beside a detached one. `SCHED_IDLE` was chosen since the kernel also treats such a core as free when it places a thread that wakes |
| `make -k -j` as the runner | It has no priorities or last phase, and cannot count the time of detached members. The runner adopts them, and so can |
| Split the TSan scrub test by store | Done, but it gains little alone: on a busy machine `state_15` took 46 s, `metadata` 389 s, and a second scrub test, of an archive, 389 s too. What helps is that `COST` begins them first, at normal priority |
| A file of each end-to-end test's duration | It would go stale with every change. Nearly all tests take under a minute, so a few words in `conftest.py` pick the long ones |

## Wrong guesses

- **That all C++ tests use simulated time.** Only the fault sweeps, the simulation and the model of agreement do. The tests
  under `src/` wait up to a minute of real time for background threads, and those of the links time real sockets. Most tests of the
  state run on the real clock, where a request for a checkpoint waits one second. `scripts/test-cpp` therefore counts a test
  as timed unless it is known not to be.
- **That fuzzing and embedding can be idle.** A fuzzer with a fixed time would try fewer inputs, and the embedding test
  must kill a restore while it runs.
- **That bounds on time can be turned into events.** "A flood does not hold up payments" and "a block does not wait 33 s for
  a reader" are claims about time. They keep their bounds, and run in the quiet phase with as many workers as the whole suite had before. So do
  the tightest bounds on memory. One test used a timeout of 1 s only to leave a payment behind, and now waits for the commit.
- **That the quiet phase is quiet.** Its tests of memory are the heaviest of all on the disk. The test of a statement's deadline has
  about half a second to spare, and failed among them on a busy machine. It keeps its bound, and runs with nothing beside it.
- **That 27 ranges of ports are enough.** A test may hold several. There are now 100.

Running side by side also needed the Go message types to be replaced whole. Each test of chaos generated them again in
place, while another could be compiling them.

**The cost.** Beside unrelated work that fills every core, the idle stages get almost nothing. `JOBS=7` runs them at normal priority.

## The first whole runs

With an empty compiler cache, and other work on the machine throughout, a run took 27:28 and 652 core-minutes, which alone are 20 minutes of 32 cores.
The sweeps and simulations under ASan took 180 of those, clang-tidy 87, the ASan build 71, the end-to-end tests 67 and the timed tests under TSan 52.
So the schedule has little left to give, and each new sweep under ASan adds to the whole run. That run showed a failed test and a finding of clang-tidy together.

## From 45 minutes towards 25

By release 0.4.1 a run with empty caches took 45 minutes. The aim was 25 with warm ones, with no test dropped, thinned or loosened.
All figures below are processor time, from samples on a machine that other work kept three times overloaded. Variants ran side by side,
and one binary varied by 15% between rounds, so trust the ratios.

| Work that no cache removes | Core-minutes | From |
|---|---|---|
| Sweeps and simulations, plain | 80 | One test in 14 |
| The same under ASan | 500 | They take 7.5 times as long, less those that take a sample |
| End to end | 110, and 160 to 200 minutes of one worker | One test in 14, and the growth since the first run |
| The rest | 120 | A guess from the first run |

That is 25 minutes of 32 cores, and the quiet phases add four. So warm caches alone would not do, and the sweeps under ASan matter most.

### What each change gains by itself

| Change | Before | After | In a whole run |
|---|---|---|---|
| `scripts/tidy.py` remembers passes | 5 s for a small source | 0.02 s for each, to find its includes | 87 core-minutes or more |
| Two frames for each allocation in the untimed tests under ASan, and not 30 | 12.6 s | 10.4 s | About 90 |
| The test of short scrubs skips its wait (`SimRuntime::Skip`) | 22 s, plain | Under 2 s | About 10, and the longest job under TSan |
| The model hashes and descends without allocating | 6.80 s | 6.63 s | These three together: 6% of a plain sweep, so perhaps 30 |
| The memory disk lists without copying every path below | 6.96 s | 6.63 s | |
| A state file's name is not compared with 16 formatted stems | 6.87 s | 6.63 s | |
| clippy's folder is shared between checkouts | 259 s | 1 s | 4 |
| The quiet test of 87 s begins first, and not 33rd | | | Most of a minute of waiting, by arithmetic |

By these samples a warm run needs about 680 core-minutes, and 25 or 26 minutes. A whole run on 32 cores, with caches that were only partly warm and other work
beside its first ten minutes, took 34:57 and 944 core-minutes. Without the 239 of those that a warm cache spares, that is about 705.

| Stage | Minutes | Core-minutes |
|---|---|---|
| Sweeps and simulations under ASan | 28:07 | 348 |
| clang-tidy, with 859 of 931 sources not cached | 11:45 | 175 |
| End to end, with the quiet phase | 21:53 | 140 |
| Tests under TSan | 15:50 | 96 |
| Plain C++ tests | 10:11 | 82 |
| The ASan and fuzzing builds, partly cached | 8:19 | 64 |
| Timed tests under ASan | 8:03 | 30 |

Ten slices of sweeps struck the same 827 points before and after the three small changes. The mutants `checked-file-sync`, `page-sync` and
`new-base-sync` are still killed, and the scrub's test still fails without the random start. With two frames, a planted leak and a use after free in a
fiber were both reported. A fault planted in a Rust file with an old time was reported from the shared folder.

The key of clang-tidy's cache hashes the included files themselves, and not the preprocessor's output, which loses macros' definitions and skipped lines.
Objects of the plain, baseline, ASan, TSan, fuzzing and both embedding builds were each found in the compiler's cache from a second clone. Only four test files,
which name the checkout's folder, are compiled again.

`.ci/run quick` has the formatters, the timed C++ tests, 100 slices of the sweeps of commit and recovery, nine simulations and six files of end-to-end tests.

### What was tried and left out

| Option | Finding |
|---|---|
| **Run a sweep's set-up once and `fork()`** | The expected gain was 150 to 250 core-minutes, and it was a wrong guess. Over 526 points of every sweep, set-up took 19% and the workload 11%. The other 70% is recovery and its checks, which differ at each point. A prototype that forked after set-up went from 1.7 to 2.0 s plain, and from 11.3 to 16.8 s under ASan. There each child touches fresh memory, so page faults rose fivefold, and each needs its own search for leaks. Each also builds its own twin for `CheckLogs`. The plain sweeps with the longest set-up gained 9% |
| ASan by clang 19 at `-O2` | **The best that is left:** sweeps 27% faster, and compiling 20%. But clang evaluates arguments in another order, and the simulation and the sync fixture draw two random numbers in one call. Three of three seeds had other fingerprints, so a failure under ASan would not replay in a plain build. Order those draws first, and give `sampling.h` clang's macro |
| ASan by g++ at `-O2` | Sweeps 11% faster, and compiling 45% slower |
| A smaller quarantine, huge pages for the shadow, no filling, a lax `memcmp`, a static runtime | Each within the noise. The first would also miss late uses. What remains of the allocator is two cache misses for each call |
| No frames at all | No faster than two |
| jemalloc in the plain sweeps | 13% of them, so about 10 core-minutes. Left out, since the engine acts differently when it finds that allocator |
| A faster scrub in the test of short scrubs | At 16 times the rate a pass is short, so the scrub no longer starts at random, which is what the test is for |
| More jobs for the timed stages | The cores are full until the sweeps end, so it would gain nothing and risk flakes. A third of the end-to-end time is a wait of 2.2 s as each new cluster starts |
