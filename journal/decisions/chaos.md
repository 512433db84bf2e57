# Checking a real network against its promises

**Problem.** The simulation runs the replica on a simulated clock, disk and network, and its oracle is
C++ that was written beside the node. It cannot show a mistake in gRPC, TLS, real files, real threads
or process start-up, nor one that the node and the oracle share. So real processes had to be broken
under load, and judged by something with no code in common.

## Decisions

The options below were reasoned about, not measured.

- **Replay the ledger's own order; do not search for one.** A linearizability search is exponential, and
  would not finish on a million transactions. The ledger publishes its order, so the checker takes only
  the transactions from the stream, computes everything else, and holds each answer to the version that
  it names. Time matters in just a few comparisons: freshness, commit points and silence.
- **Follow the stream during the run.** Reading the ledger at the end is simpler, but 300 nodes fit on one
  disk only if they prune. Following it also catches a version that is served and later replaced.
- **Record the API's own messages.** A format of our own would be smaller, but the recorder would have to
  interpret replies, and could hide what it misread.
- **Digests for the final histories.** 300 copies of the ledger do not fit. Each node's stream is hashed by
  version, and the checker compares that with the one copy that it has replayed.
- **Go, not Python.** A minute at 15,000 tx/s takes tens of millions of hashes to give every root. Go also
  has the stock ICS-23 and RFC 6962 verifiers.
- **Look at the disk after every crash, before the restart.** A restarted node catches up within moments,
  which would hide a commit that it had lost. A start also rewrites the vote log.
- **Plant violations in a real record.** A made-up one would test the checker against the author's idea of
  a node.

## Mistakes in the harness

- The first run with faults lost every connection after a blackout, though all the nodes were serving.
  gRPC's blocking client reconnects only while some call waits, and calls on a failed channel return at
  once. The recorder now replaces a failed channel. That run was abandoned and is not counted.
- The final reads are often the first to meet a flipped bit. The node refused the read and began its
  repair, as it should, and the recorder gave up on it, so the checker reported that it had not
  converged. The checker was left as it was. The recorder now asks again, so the repair must finish and the
  repaired history must match.
- Its clients first gave every attempt 3 s. On a slow network that made a storm of retries, so they now
  double the wait, as the program's own client does.
- The checker first excused any `corrupt` error from a node that had ever had a bit flipped. That could
  have hidden the false damage below. The error must now name the damaged store, and the logs are searched too.
- A record of `chaos observe` passed with no disk checked if `chaos collect` had been forgotten. It now fails.
- A reversed test for a substring let a `damaged` note with no store excuse a lowered vote log, and any store's error.

## Faults on several hosts

A Python script struck each host at first. It knew 11 of the 18 faults, never looked at a disk after a
crash, and its own bugs left false notes. `chaos strike` runs the scripts of `chaos run` instead. The
options for the faults that need every host were only reasoned about.

| Option | Objection |
|---|---|
| One nemesis, with an agent on each host | A service that kills processes and deletes data on request, to build and secure |
| Hosts wait until they see all the others down | The first to start again hides that from the last to look |
| **Agreed moments on the wall clock** | Chosen. The checker finds from the notes whether all were really down at once |

It was tried with 16 validators and 11 followers, on three addresses of one machine. Every run had all 18 kinds.

| Seed | Conditions | Seconds | Result |
|---|---|---|---|
| 1, 3 | 1,100 tx/s | 150, 240 | No violation |
| 2 | 2,500 tx/s, with the nodes and the recorder all on two cores | 240, three times | Void: the nodes pruned versions that the recorder had not copied, so every later check failed |
| 2 | The same, with the recorder on cores of its own | 240 | No violation. 2,496 tx/s were acknowledged |

We guessed that a stream's turn of a second was too short there, and made it grow. The third void run had
that change. The recorder itself was starved: a status call took it 1.8 s, and 42 ms once it had its own
cores. The record now names the cause when this happens.

## What it found in the node

| Fault | How it showed | Fix |
|---|---|---|
| A retry was acknowledged as `duplicate`, with the retry's own place, by a node whose history began after the original. The client could not learn whether its transfer had worked | `exactly-once`, in 5 runs | The node answers `pruned`, and the client asks another |
| Overload did not end. With slow disks the stub filled its window of 64 versions, acknowledgement took 28 s, nodes gave up at 27 s, and every retry was ordered again. The ledger grew and no client got an answer | `convergence` in 2 runs, and 3 runs of 300 nodes that were abandoned | The stub's window and queue are bounded by time |
| A statement that was read during pruning took a pruned version for damage. The client got `corrupt`, and the node rolled back for 4 s | `stores`, in the first full run of 300 nodes, and with seed 600 | The state's floor rises before the ledger's files go. Seed 600 showed that the wrapper for wrong execution did not pass that call on |

No run showed a fork, a lost or doubled transaction, a wrong or stale read, a crash or a needless halt.

Two slow recoveries broke no promise, and were not looked into. On the overloaded machine a validator with an
empty disk took 37 s to catch up with 33 small blocks a second (seed 401), and one follower took 36 s to
fetch a damaged shard again at 15,000 tx/s (the second run of seed 308).

## Does it catch a broken node?

Besides the planted violations, four safeguards were taken out of the real program in turn. Each build ran
for 40 s with 4 validators, 2 followers and seed 1.

| Taken out | Failed checks |
|---|---|
| The marker's sync | `stores`, `quorum-durable`, `halts`, `convergence` |
| The stores' syncs | `stores`, `convergence` |
| Every write to the vote log after its first frame | `terms` |
| A fresh read's wait for the quorum's answer | `fresh`, 288 times in 11,707 reads |

## 300 nodes on one machine

120 validators, 180 followers and two stubs shared 32 cores and one virtual disk, with 1,100 tx/s offered.
The disk sets the pace: a version is about 25 syncs on each node, and the machine managed fewer than two
versions a second. A fresh read costs a question to every validator, so reads were kept to 80 a second.

    tools/checker/soak DIR --validators 120 --followers 180 --accounts 20000 --memory 256MiB \
      --block-interval 1500ms --block-transactions 10000 --retain 40 --segment-size 1MiB \
      -- --seconds 200 --seed 2 --rate 1100 --gap 2s --read-rate 80 --clients 256 --patience 150s

| Seed | Differences | Seconds | Acknowledged tx/s | Members struck | Result |
|---|---|---|---|---|---|
| 1 | A block every 400 ms, 96 MiB, 600 reads a second | 108 | about 30 | | Overload; abandoned unchecked |
| 1 | A block every 500 ms, 96 MiB | about 100 | about 170 | | Overload; abandoned unchecked |
| 1 | Blocks full at 1,280 transactions, 160 MiB | 300 | about 60 | | Overload; abandoned unchecked |
| 1 | After the overload fix. `--retain 60 --gap 3s` | 299 | 1,095 | 1,199 | One violation, the false damage |
| 2 | As above | 200 | 1,089 | 1,168 | No violation |

That is 8.3 minutes of checked faults at this size, with all 18 kinds and two blackouts in each run. The
median wait was 2.4 s, the longest pause 14 s, and all 300 nodes had converged 4 s after healing. Neither run
had the fix for the false damage, and the runs that got through also had larger blocks than those that did
not, so they do not show that the overload fix alone was enough. The first full run was ended early
because its data had reached 12 GB.

## Small clusters

Each is `tools/checker/soak DIR --threads 2 SHAPE -- --patience 60s --seed SEED OPTIONS`. Up to four ran
side by side on a machine that other work had overloaded, so the rates say little.

| Shape | Cluster | Options |
|---|---|---|
| A | `--validators 7 --followers 2 --accounts 20000 --block-interval 30ms --retain 300` | `--seconds 45 --gap 500ms` |
| B | `--validators 4 --followers 2 --accounts 20000 --block-interval 20ms` | `--seconds 45` |
| C | `--validators 4 --followers 3 --accounts 100000 --block-interval 25ms --retain 400 --replay-limit 100 --memory 128MiB` | `--seconds 60 --read-rate 1500 --gap 200ms --rate 5000` |
| D | `--validators 4 --followers 2 --accounts 500000 --block-interval 30ms --memory 256MiB` | `--seconds 60 --read-rate 1500 --gap 500ms --rate 15000` |
| E | `--validators 7 --followers 3 --accounts 50000 --block-interval 40ms --retain 100 --memory 128MiB` | `--seconds 60 --read-rate 1500 --gap 200ms --rate 3000` |
| F | `--validators 5 --followers 2 --accounts 200000 --block-interval 30ms --memory 128MiB` | `--seconds 60 --read-rate 1500 --gap 200ms --rate 4000 --faults corruption failed-write failed-sync full-disk power-cut empty-disk blackout` |
| G | `--validators 10 --followers 4 --accounts 20000 --block-interval 60ms --replay-limit 30` | `--seconds 60 --read-rate 1500 --gap 150ms --rate 1000` |
| H | `--validators 4 --followers 1 --accounts 5000 --block-interval 20ms` | `--seconds 60 --read-rate 1500 --gap 200ms --rate 2000` |
| I | `--validators 4 --followers 3 --accounts 5000 --memory 96MiB --block-interval 25ms --retain 60 --segment-size 1MiB` | `--seconds 60 --read-rate 4000 --rate 4000 --gap 400ms` |
| J | `--validators 7 --followers 3 --accounts 50000 --block-interval 40ms --retain 500 --replay-limit 100 --memory 128MiB` | `--seconds 120 --read-rate 1500 --gap 200ms --rate 3000` |

### While the faults above were being found

In the order run. A seed appears again after a fix. The `exactly-once` failures are the first fault in
the node, the single `convergence` failures are the recorder's impatience with a repair, and the two
with 33 are the overload.

35 runs, 35 minutes of faults, 9.4 million transactions, 463,195 reads and 2,968 strikes. Runs with violations: 15.

| Seed | Shape | Acknowledged tx/s | Members struck | Violations |
|---|---|---|---|---|
| 2 | A | 998 | 83 |  |
| 1 | B | 999 | 57 |  |
| 100 | C | 4,993 | 86 |  |
| 200 | D | 14,955 | 45 |  |
| 301 | E | 2,987 | 136 | `exactly-once` 45 |
| 302 | D | 14,878 | 58 |  |
| 101 | F | 3,696 | 68 |  |
| 201 | G | 982 | 159 | `convergence` 1 |
| 202 | C | 3,185 | 94 |  |
| 102 | H | 1,993 | 53 |  |
| 303 | G | 987 | 164 |  |
| 203 | F | 3,795 | 52 | `convergence` 1 |
| 103 | E | 1,520 | 86 | `exactly-once` 26,021 |
| 304 | C | 4,985 | 40 |  |
| 305 | F | 3,994 | 68 |  |
| 204 | H | 1,999 | 51 |  |
| 104 | D | 13,511 | 43 | `convergence` 1 |
| 306 | H | 2,000 | 46 | `convergence` 1 |
| 205 | E | 2,936 | 107 | `exactly-once` 2,624 |
| 105 | G | 1,000 | 176 | `exactly-once` 5 |
| 307 | E | 2,980 | 140 | `convergence` 1 |
| 206 | D | 14,992 | 65 | `convergence` 1 |
| 106 | C | 4,998 | 102 | `exactly-once` 200 |
| 308 | D | 14,470 | 78 | `convergence` 1 |
| 107 | F | 3,998 | 84 | `convergence` 2 |
| 207 | G | 994 | 111 |  |
| 103 | E | 2,911 | 95 |  |
| 106 | C | 2,894 | 76 |  |
| 301 | E | 2,982 | 113 |  |
| 201 | G | 996 | 159 |  |
| 203 | F | 3,966 | 50 |  |
| 307 | E | 2,988 | 99 |  |
| 205 | E | 1,204 | 59 | `convergence` 33 |
| 206 | D | 3,176 | 16 | `convergence` 33 |
| 105 | G | 842 | 49 |  |

### Afterwards

The false damage was fully fixed only after the first run of seed 600.
With seed 603 the recorder's copy of the ledger stopped at version 65, when its source was killed, and the
checker failed everything after it. Another node was paused just then, and the nodes kept under 2 s of history,
so the recorder most likely waited on that one while the rest pruned.
Seeds 702 and 703 ran on the code as it was finished.

31 runs, 33 minutes of faults, 11.6 million transactions, 473,623 reads and 2,755 strikes. Runs with violations: 1.

| Seed | Shape | Acknowledged tx/s | Members struck | Violations |
|---|---|---|---|---|
| 206 | D | 14,789 | 55 |  |
| 205 | E | 2,998 | 112 |  |
| 104 | D | 14,969 | 64 |  |
| 107 | F | 3,936 | 89 |  |
| 306 | H | 1,997 | 47 |  |
| 600 | I | 2,974 | 78 | `stores` 3 |
| 308 | D | 14,976 | 41 |  |
| 601 | I | 3,993 | 66 |  |
| 400 | C | 4,993 | 72 |  |
| 600 | I | 3,987 | 76 |  |
| 602 | I | 3,993 | 69 |  |
| 501 | G | 986 | 161 |  |
| 401 | F | 3,993 | 26 |  |
| 603 | I | | | Could not be checked, and is not counted |
| 502 | C | 4,906 | 105 |  |
| 402 | H | 2,000 | 59 |  |
| 503 | F | 3,199 | 76 |  |
| 604 | I | 3,956 | 76 |  |
| 403 | E | 2,994 | 107 |  |
| 605 | I | 3,977 | 79 |  |
| 404 | D | 14,571 | 43 |  |
| 504 | H | 1,998 | 49 |  |
| 606 | I | 3,980 | 100 |  |
| 505 | E | 2,997 | 135 |  |
| 405 | G | 983 | 156 |  |
| 607 | I | 3,996 | 63 |  |
| 506 | D | 14,820 | 56 |  |
| 406 | C | 4,497 | 74 |  |
| 701 | D | 14,974 | 75 |  |
| 700 | J | 2,937 | 233 |  |
| 702 | J | 2,999 | 248 |  |
| 703 | D | 14,747 | 65 |  |

## Packed pages, runs of blocks and shared retries

These came after 0.1.0, so the promises were checked again, by a model that had written none of that code.

### Small clusters

All had `--threads` of 2 to 4, and shared their cores with other work. All but the last kept their data in memory.

| Commit | Seed | Nodes | Accounts, and `--memory` | Seconds | Members struck | Offered and acknowledged tx/s | Longest pause | Violations |
|---|---|---|---|---|---|---|---|---|
| e9612ab | 9101 | 5 | 1.5 million, 64 MiB | 150 | 129 | 3,000; 3,001 | 10.4 s | 0 |
| e9612ab | 9106 | 10 | 50,000, 128 MiB | 120 | 292 | 3,000; 2,986 | 4.6 s | 0 |
| 9025cf3 | 9107 | 5 | 3 million, 80 MiB | 180 | 128, of nine kinds | 10,000; 5,707 | 3.5 s | 0 |
| ccb5698 | 9108 | 6 | 800,000, 56 MiB | 200 | 273 | 3,000; 2,986 | 6.8 s | 0 |
| a5a7af2 | 9109 | 5 | 1 million, 96 MiB | 130 | 149 | 10,000; 9,990 | 2.7 s | 0 |
| bcb5eb4 | 9110 | 6 | 1 million, 64 MiB | 120 | 104 | 3,000; 2,451 | 8.7 s | 0 |

With seed 9107, over half of what was ordered was a duplicate. The recorder gives one transaction in 1,000 a number
far ahead, so 63% of its full batches are not numbered upwards, and the stub cannot share their retries. That is
the likely cause, and was not confirmed.

### 300 nodes

All offered 1,100 tx/s with every kind of fault.

| Commit | Seed | Cores, and data | Seconds | Members struck | Acknowledged tx/s | Longest pause | Result |
|---|---|---|---|---|---|---|---|
| 5550a9c | 9201 | 16, memory | 900 | 2,450 | 1,067 | 12.7 s | Void: the recorder lost the ledger |
| bcb5eb4 | 9202 | 32, memory | 900 | 3,845 | 1,102 | 10.4 s | **Failed:** `no-crash` 161, `stores` 204 |
| 49397e7 | 9203 | 32, disk | 930 | 3,442 | 1,093 | 14.4 s | **Failed:** `halts` 22 |

**The void run** kept 100 versions. After the first blackout the recorder was starved, its status calls took 2 to 4 s,
and the nodes pruned version 374 about 12 s after committing it. One node had streamed across the blackout up to 373. Failed
streams are not recorded, so the attempts at 374 cannot be seen. The checks that need no copy of the ledger passed, and the
error came only at the end, because it waits for every node to answer `pruned`. The later runs kept a minute or more.

**The second run** failed on a bug in the launcher, which 0.1.0 has too. A process holds a POSIX lock on its pid file, and closing
any descriptor of that file drops the lock. If another thread was looking at the file during the fork, the exec closed that
thread's descriptor. Two followers in about 1,200 restarts after blackouts therefore looked dead while they ran. Every attempt to
start them again counted as a crash, and the harness then emptied one's directory under it and started a second process
there. All 204 reports of damage were that node's. It refused those reads, and no check of an answer failed. The child now closes
its inherited descriptors before it takes the lock, and the next run had no such report.

**The run on the disk** found a gap in A4, which 0.1.0 has too. A node shows `halted` at once, and saves the record in a later
job. With 300 nodes on one disk that job took up to 2 s, and 22 nodes that had executed wrongly were killed before it ended.
Each started with no halt, executed the block rightly, since the fault ends with the process, and served. No vote, marker or
answer was wrong. The earlier runs of this size had their data in memory, or did not meet it.

So none of these three runs counts towards the goal of an hour, which had 46 minutes, all of 0.1.0 or builds just before it.

From e584cfa a node shows `recovering` until the record is durable, or until a first write of it has failed, so that a dead
disk still shows a halt. Two runs on the disk followed, with no violation: 10 nodes for 100 s (seed 9301), and 300 nodes for
180 s (seed 9203, keeping 300 versions). They restarted only six halted nodes, so the fix rests mainly on its simulation test.
While it saves the record a node still serves committed data to syncing peers, which prove it, and a write that hangs for good
would leave it in `recovering`. [The halt record](halt-record.md) closes both.

### By hand

| What the checker does not test | How it was tried | Result |
|---|---|---|
| An upgrade under load | `chaos observe` on a 0.1.0 cluster of 600,000 accounts in 64 MiB. Each member was stopped, killed or lost power, and came back upgraded. Either release's stub ordered for mixed nodes, and an empty follower of each release synced | No violation, at e9612ab and at bcb5eb4 |
| Data and backups of 0.1.0 | 480,000 transactions with odd keys, large values and deletes. 0.1.0 was killed twice while replaying them, and the new program four times while it went on | The same roots at every version. Backups restore in both directions, and 0.1.0 refuses the upgraded directory |
| Shared retries, and whole blocks | 13,023 replies to overlapping, gapped and repeated submissions, and 198 blocks sent twice or more, with slow disks, power cuts and stub restarts. At least 869 retries were shared | Each ran once, every receipt was right, and no `out_of_order` was stale |
| Mending pages | 216 bits flipped in three shards of a stopped node | It mended them under load, and then verified |
| Interrupted backups and restores | Killed nine times and four times | Both ended with the cluster's root, and a damaged backup was refused |

The last three ran at e9612ab.

## From 0.2.0 to 21f47bc

The promises were listed and checked three times, each by a model that had written none of the code. The runs on
[separate machines](network-runs.md#300-nodes-on-five-machines) have their own table.

| Commit | Seeds | Nodes | Seconds | Members struck | Result |
|---|---|---|---|---|---|
| 0.2.0 | 9203 | 300, on disk | 930 | 3,491 | No violation, at 1,097 tx/s. This is the seed that had failed `halts` |
| 0.2.0 | 20 from 11000 | 5 to 44 | 70 to 150 each | 3,940 | No violation |
| 9dfb8fd | 24 from 12000 | 10 to 16, with dense faults | 150 each | 12,497 | **Seed 12014 failed:** `commit-point` 11 |
| 9dfb8fd | A rolling upgrade from 0.2.0, with one rollback | 8 members | | | No violation |
| 21f47bc | 12014, and 13101 with a separate client | 14, and 6 | 150, 124 | 566, 145 | No violation |
| 21f47bc | 9204 | 300, on disk | 930 | 3,090 | No violation, at 1,084 tx/s |

In seed 12014 a follower gave up its ledger for a snapshot, lost power, and [rebuilt version 0](halt-record.md#a-ledger-given-up-for-a-snapshot). It served nothing
until it had caught up. Working through the manual by hand found what the checker does not look for:

| Finding | Now |
|---|---|
| Stalled or large reads took a 512 MiB node to 1.7 GiB | [Bounded](process-memory.md), at 176 MiB |
| A second halt overwrote the first one's record, and a halt during a resync was forgotten | [Fixed](halt-record.md#which-halt-stands) |
| A stub that was heard, but heard no quorum, paused commits for 3.1 s | 1.3 s |
| A validator that was cut off from only the stubs fell behind while `serving` | It keeps up through its peers |
| `monitor.key` was not checked like the other keys | It is |
| A prompt `halt clear` after `outvoted` halted the node again | That is right by A4, and the runbook now says to restart the stubs first |

The review of changed tests found one weaker than before: the simulation excused any `damaged` halt on a node that had once
been stopped while halting. It was tightened.

## After the requests were bounded

Two more models that had written none of the code checked the promises, with clients of their own beside the recorder.

| Commit | Seeds | Runs | Faults | Result |
|---|---|---|---|---|
| 54f5afc | From 14000 | Six soaks, and seven with raw calls that crowd, cancel and time out, two of them beside 0.2.0's nodes | 1,468 | No violation. Legal large requests [could starve](process-memory.md#requests-on-their-way-in), and a stop could take 10 s |
| 442109d | From 15000 | Five soaks, and ten with raw calls, eight of them with very large submissions | Over 1,100 | No violation in those that ended. **Seeds 15105 and 15107 hung** |

Neither the recorder nor the simulation sends blocks that fill a node's chain, which is how these had lasted:

- **The hang.** One large block filled a follower's chain, its certificate was missed, and the node then fell far behind. It took no history
  while the chain was full, and only history held a proof for that block. Following the newest certificate already made that exception,
  and both now ask `CanDrain`. 0.2.0 has the same logic.
- **Order.** An unnumbered submission whose block died with the stub was offered again, behind later ones from the same node. Both were
  acknowledged, and the earlier value won. Holding the later ones back would stop an idle network, where nothing shows that the block is lost
  until another takes its version. So the earlier one now fails. Reading that code showed that a whole block could be passed too.

`tests/sim/lost_messages_test.cc` has a case for each, and all three failed before. The check of seed 1000722's [changed oracle](halt-record.md) found it as strict.

A third model then checked 92451bd, with 33 runs of 25 to 90 s, from seeds 15105, 15107 and 16000. It found no violation and no hang.
It showed that a node that lags still lets a later submission pass a whole block whose `after` version it has not heard of, and that 32 whole
blocks at once now go at 725 to 948 a second, where they went at 1,026 to 1,476. The manual says both. It also found two mutations of the
new rule for shared connections that its test missed, and the test was tightened.

The run of 300 nodes on one machine was then repeated at 92451bd with seed 9205, and had no violation. At 21f47bc the hour had been
70.5 minutes and 23,072 faults.
