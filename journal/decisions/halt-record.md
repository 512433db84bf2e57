# The halt record

**Problem.** A4 says that a halted node is still halted after a restart. Release 0.2.0 kept that only
on a sound disk, as [the chaos runs](chaos.md) found:

- The record was a new file, so a full disk refused it. The node showed `halted`, and a restart forgot it.
- It was written by the thread that first waits for the pipeline to end, so one hung store held it back for good.
- Meanwhile the node showed `recovering`, refused `halt clear`, and served syncing peers. It also served them
  between opening its engine and finding an old record.

## Where the record goes

All but the last were reasoned, not built.

| Option | |
|---|---|
| Give up the engine's `reserve`, and write a new file | On a full disk the reserve is already gone, and other writers race for what is freed |
| A field of the overall marker, or of the vote log | A halted node writes no marker, followers have no vote log, and either is a new format |
| A fixed file that is overwritten in place | Needs no space, but a torn "not halted" cannot be told from a torn halt, and 0.2.0 would not see it |
| Prewrite `halted.new`, overwrite it, then rename | Needs space only for the name, and is atomic. A disk that refuses or holds data writes keeps nothing |
| A copy in each store's directory | Helps only where stores have their own devices. A node whose main directory is dead cannot start anyway |
| **Prewrite `halt.spare`, rename it to `halted`, sync the name, then write the evidence over it** | Needs space only for the name. The halt survives from the first step, and 0.2.0 reads it, since an unreadable record has always halted a node |

The price is that a crash between the name and the evidence leaves a halt whose reason is only in the
log. Under every other option that crash leaves no halt at all. The spare is 12 KiB, or 20 KiB with
120 validators.

We first believed that the rename needs no space at all. On a full ext4 it does when the directory's
block is full too, at about 250 entries. The node then stays `halting` until there is space.
`WithNoRoomForTheRecordsNameItIsSilentUntilThereIsRoom` refuses the rename on a full disk, and needed no fix.

A node that cannot make the spare starts anyway, and tries every second. Waiting for it would keep a
node with a full disk from the failed write that frees the engine's reserve, and so from pruning (C6).
With no spare the record starts as an empty file, which needs an inode and no block.

## What it shows meanwhile

| Option | |
|---|---|
| `halted` at once, with a flag for durability | Whoever reads only the state is told a promise that may not hold. That was the first bug |
| `recovering`, with the halt attached | No new word, but `recovering` is documented to end by itself |
| **A new state, `halting`** | Clients get `not_ready`, which they know. `halt` and `halt_info` are present, so 0.2.0's alert fires |

## Which halt stands

A model-labelled review found two ways to lose a record that was durable.

- **A later halt overwrote it.** The record was read only after the engine had opened, so a read-only store
  turned `root_mismatch` into `recurring_fault`. It is now read first. That read can fail too, so a node also
  writes no record until it has seen that there is none, and shows the one that it finds.
- **A resync hid it.** The file `resync` masked every record, even that of a halt during the resync.

| Option for the resync | |
|---|---|
| Make `resync`, then remove `halted` | A crash between them leaves a halted node whose `halt clear` would discard its data |
| Remove `halted`, then make `resync` | A crash between them clears a halt that nobody cleared |
| Name the lifted halt inside `resync` | Needs a block, and two halts can be alike |
| **Rename `halted` to `resync`** | One atomic step. Both files together, which is all that 0.2.0 leaves in either case, mean halted |

## A ledger given up for a snapshot

The same review saw a follower at version 3 begin a snapshot, lose power while its marker was Empty, and
build version 0, because the ledger was still short (chaos seed 12014). Validators did the same. A follower
could also have taken a snapshot below its old commit point, from a peer that lagged.

| Option | |
|---|---|
| Show no version until it has caught up | The disk still falls |
| Go from Live straight to Restoring | A lost target and a failed read-back also pass through Empty |
| Keep the version in the Empty marker | A new data format |
| **Note the version in an empty file's name, before discarding** | Bars version 0 and lower snapshots alike. Needs an inode once, and no data block |

`tests/sim/given_up_test.cc` checks both.

It also refuses the note at each step: its creation, its renaming and its sync. The ledger was never given up
without it. But after each refusal the node ran a whole recovery, once a second. If its ledger was beyond repair
those recoveries failed, and ten of them halted it as `recurring_fault`, when it lacked only an inode (C6). A
snapshot that meets a full disk with the ledger still in place is now simply tried again.

A node whose own ledger holds the volume's last inode cannot take a snapshot until an operator frees one.
A second spare file would close that. It was not built, since C6 asks only that the node resume when space returns.

## A halted validator that cannot open

A halted node made one attempt to open. After a passing read error it therefore granted no terms and answered no
starting peer until it was restarted, and with one more validator away no stub could take a term. The same held
when ten failed opens were the halt's cause. All but the last option were reasoned, not built.

| Option | |
|---|---|
| Grant from the vote log alone | The log may lack commits that the marker holds, and a grant must not hide them. The engine also holds the directory's lock |
| Open again every second, whatever the error | Recovery would run while an operator moves swapped stores back, or would fill a bare mount point |
| **Open again while the record is durable and still there, until the data proves missing or foreign** | Does only what a restart of the halted node would |

## Checks

`tests/sim/halt_test.cc` and `tests/e2e/test_halts.py` halt a node on a full, slow, hung or failing disk,
and then kill it or cut its power. The full disk is the fault layer's quota, not a real file system. Every
simulated stop now also checks that a node that showed `halted` has a record.

| Run | Faults | Halts | Violations |
|---|---|---|---|
| Simulation, seeds 800000 to 800799 | 90,240 | 518 | 0 |
| 10 real nodes for 90 s, data in memory, seed 9401: wrong execution, kills, power cuts, full and slow disks, blackouts | 206 | 21 | 0 |
| The same on a disk, at half the rate, seed 9402 | 212 | 23 | 0 |
| Simulation with the reopening and the wait for a note, seeds 1000000 to 1005999 | 688,554 | 4,389 | 0 |

Seed 1000722 first reported a halt without cause, and the check was wrong. A node's disk had been imaged while it
was `halting`. The image was put back after a `halt clear`, and rightly halted the node again, without evidence.
The simulation now remembers which images are of such a disk, and the seed is among the fixed ones.

## A second place

A data volume that is read-only or hung kept nothing. All but the last option were reasoned, not built.

| Option | |
|---|---|
| Refuse to start where a halt could not be recorded | The volume was sound at the start |
| Mark the node as running, and halt after any unclean stop | Every power cut would need an operator |
| Compare the vote log's last vote with the certificate at a start | Followers have no votes, nor has a validator that saw the certificate first. `halt clear` would need a record of its own |
| Have peers remember it | One false peer could halt a node |
| **Write it beside the key, from another thread, until the data directory has it** | `halted` still means that the data directory has the record |

The first version left the commands with one place to know of. A review by a model found that `halt show` then called such a
stopped node not halted, and `halt clear` and `resync` left it to come back halted. They now read and clear both.

A halt for damage is not copied. The next start finds damage again, and it may be only a volume that is away.

## What cannot be closed

When neither place takes any change, or after a crash before the first rename, nothing is kept. The disks are then those of a node that lost power a moment earlier. The node has then
never shown `halted`, and starts under A5: it votes and serves only after it has matched a certificate.

A halted node still grants terms, and hands out the blocks and certificates that it holds in memory.
They prove themselves, and a new stub may need its vote log (A3).

## Where the spare does not help

btrfs and ZFS may not honour the space that is set aside for the record, and a disk that was full at the first start or the last `halt clear` has none.
