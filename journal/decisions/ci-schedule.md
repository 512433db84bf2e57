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
