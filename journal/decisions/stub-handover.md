# When a slow stub gives way

**Problem.** A standby took over only from a stub that was silent or deaf. With the stub's packets 300 ms late, the
median wait was 1.1 s for as long as that lasted, beside a healthy standby. A link that was too thin for the load did the same.

**Options.** These were reasoned about, and only the last was built.

| Option | Objection |
|---|---|
| Give way when blocks take longer than some limit | Slow disks, a full load or distant sites would change stubs for nothing, again and again |
| Compare TCP's round trips | They do not show what waits in the process, and the simulation has none |
| The standby claims when it judges the stub slow | The stub is alive, learns of the new term and claims the next, so they duel |
| The standby proves its link with padding | It alone could spare a thin standby its try, but it doubles the traffic on a network that is already in trouble |
| **Both time one probe that queues behind blocks, and the slow stub appeals** | Chosen. Appeals already exist, and the rules of terms do not change |

The bar is twice the standby's time plus 100 ms. Across sites 80 ms apart that is 260 ms, which 300 ms of lateness passes and a lost packet seldom does.

**Wrong guesses.**

- I first wanted 1.5 s of slowness without a break. A thin link drains between large blocks, which started the count again. Now a good moment takes back only its own length.
- I first had a stub remember how much its blocks had slowed it. The queue goes on growing under its successor, so that one soon looked twice as slow
  and gave the term back. A late link also leaves a backlog, so a mended stub was passed over: a handover took up to 6.5 s. Now a stub that is slow even when idle remembers nothing,
  and any other counts as very slow for ten minutes.
- I took one try by a thin standby to be harmless. [Between machines](network-runs.md#two-thin-stubs) it was not. Every waiting submission is offered again in a new term,
  the inherited blocks queued behind those offers, and the stub gave up after 2 s, which began it all again: commits stopped for up to 36 s.
  So a stub now waits longer while offers show that its link is busy, and repeats its requests for blocks less often. It also counts a validator's offers as hearing from it, for up to 10 s without a commit.

**What remains.** When both stubs' links carry a third of the load, blocks grow until one fills the link for seconds. Commits then come in bursts, and the
term still changes hands, as it did before this change. The likely cure is to bound blocks and repeated offers by the link's rate. A stub that is slow because the whole network
is backed up also gives its standby one try, which [may deepen the backlog](network-runs.md#120-validators-over-lossy-sites).
