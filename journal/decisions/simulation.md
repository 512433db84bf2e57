# Simulating whole clusters

The named tests replay schedules that somebody thought of. The simulation is for the others. It runs
the production replica, stub, engine and sync on fibers, so nothing was rewritten for it.

## Choices

- **The oracle watches the wire, not the code.** It decodes every message, builds the certified chain,
  and executes it in a separate model. After each crash it reads the vote log from the disk, and checks
  it against every vote and grant that it saw leave. Waiting for a fork would find the same bugs far more
  rarely.
- **Each run leaves out about a third of the kinds of fault.** With all of them at once, little commits.
- **Random partitions seldom leave a certificate with one node.** So one fault does that on purpose,
  kills the stubs, and keeps a validator out of the next term.
- **Signatures are real.** They take a quarter of the CPU, and a fake would need a test-only branch.

## Can it fail?

Each of these changes was made to the source, and seeds 1 to 40 were run.

| Change | Seeds that caught it |
|---|---|
| Acknowledge without waiting for a quorum's markers | 38 |
| Serve at start without reaching the quorum's commit point | 35 |
| Order a repeated whole block again | 28 |
| Order nothing again in a new term | 15 |
| Vote before the vote log has synced | 12 |
| Take the lowest answer for a fresh read | 11 |
| Discard the stores before the vote log holds the commit point | 1 |
| Order again the block of the lowest term | none, and 1 of 600 |
| Grant the same term twice | none |

The last two are what the table test of `Inherit` and the named test for gap 40 are for. Stubs claim
from disjoint terms and ask first, so they almost never claim one twice.

## What it found

A fault is a crash, partition, lost disk or the like, or an I/O that was struck. Lost and repeated
messages are not counted. The first 9,600 runs, with 1,095,934 faults, had eight failures from three causes.

| Runs | Failure | Cause |
|---|---|---|
| 4 | Both copies of the overall marker lost | A read error made recovery take the only durable copy for the damaged one and overwrite it first, while the other was only in cache |
| 2 | Every node took snapshots for ever | The gap to a certificate that nobody had committed passed a tiny replay limit, and only replay could close it |
| 2 | A node never caught up | On slow disks a batch of 256 small versions took longer to serve than the timeout |

The test on real threads found one more. Within one turn of the loop, a validator could report a commit
point in a ballot and then an older one in an answer.

After the first two were fixed, 4,850 runs with 563,184 faults and 836,826 lost or repeated messages had
no failure. They covered 759,474 versions, 78,927 terms, 83,787 rollbacks, 7,080 snapshot syncs, 3,453
restores and 615,308 checked reads. The third cause has its own test, `CatchesUpFromPeersWhoseDisksAreSlow`.
A run has about 115 faults and takes about a second of CPU, so a million takes 9,000 seeds.

A later 5,000 runs, with 573,868 faults, had one failure, at seed 603135. A node synced past the version
that it had been promised for a submission, could no longer see that another block had taken it, and
answered `pruned`, which tells a client that its transactions ran. It now answers `unavailable`, and that
seed is among the fixed ones.

With that fix, at 1f6934e, seeds 700000 to 708999 had 1,028,589 faults and no violation.

It did not find that overload could outlast every client's patience, which a run of 300 real nodes did.
Its clients are few, and its CPU is free.
