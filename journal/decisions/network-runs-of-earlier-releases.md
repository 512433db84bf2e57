# Network runs of earlier releases

These are the set-ups and figures that the manual gave for releases before 0.4.0. [Running on separate machines](network-runs.md)
tells how they came about, and [the manual](../../docs/evidence/network-runs.md) has the latest.

## Release 0.2.0

From here to [On one machine](#on-one-machine), the figures are of release 0.2.0 and the builds just before it. They used numbered names,
60,000-byte packets and BBR, with no loss. Each is from one run unless it says otherwise.

| Run | Goal | Result |
|---|---|---|
| 120 validators, 15,000 tx/s | Ordered to committed, p99 within 100 ms | 72 ms, just after a start too. An earlier build had one run of **102 ms**, [as the machines drift](network-runs.md#120-validators-three-more-times) |
| 39 of them lose power | Rate held, no pause over 500 ms, back within 30 s | Held. The longest pause was 171 ms, and the slowest was back in 12.6 s |
| The same over three sites | Rate held | Held. The median wait was 122 ms or less, on a floor of 80 ms |
| The stub's machine is lost | Commits resume within 2 s | 1.5 s |
| 41 validators cut off, then healed | Commits resume within 2 s | 1.0 s |
| 4 to 120 validators | Saturation rate falls by 20% at most | 5% by the medians of three rounds: 141,000 tx/s at 4, and 135,000 at 120. **One round missed,** with 23% |
| 300 nodes under faults | No violation in an hour | None in 46.7 minutes on five machines and 15.5 [on one](../../docs/evidence/chaos.md#chaos-runs), through 19,763 faults |
| A full disk at each of the 22 writers, and a real one | Same root, and the others never pause | Same root. The longest pause was 91 ms |

## Machines and method

The machines were Linux VMs on shared AMD EPYC hosts, with 4 GiB of memory a core and ext4 on virtual
disks. Their network ran through tunnels that use the VMs' own cores, with round trips of 2 to 3 ms.
Their speed can differ by a factor of two. Power was cut by killing a VM's programs and dropping its
unsynced writes, which says nothing about real devices.

- **Large:** 120 validators and 5 million accounts, with `--memory 4GiB --threads 2`. Each had a 2-core VM, and each stub a 4-core one. The load and the recording clients had an 8-core VM each.
- **Small:** four validators and 10 million accounts, with `--memory 8GiB --threads 8`. Each had an 8-core VM, the stubs shared another, and the load had a sixth.

Traffic is `tallyfold load`'s Zipf transfers, and every run passed its audit. *Ordered to committed*
runs from a block's arrival at a validator to its durable marker there, over all validators that did
not restart. It is the upper bound of a bucket that is 19% wide. *Submit to acknowledgement* runs from
when a transfer was due. A *pause* is a gap between acknowledgements, over all clients.

```sh
scripts/package                 # Unpack the archive on every host.
tallyfold cluster plan --dir plan --hosts "$HOSTS" --stub-hosts "$STUBS" \
  --validators 120 --accounts 5000000 --memory 4GiB --threads 2
bench/network/host up plan/HOST work     # On each host. It prints the time until they serve.
bench/network/measure.py --cluster plan -- --rate 15000 --seconds 60 --clients 120
```

Faults began 8 to 15 s into a run. The validators that lost power were 13 from each site.

## 120 validators at 15,000 tx/s

The rate held in every row. Times are in milliseconds.

| Run | Seconds | Ordered to committed, p50 and p99 | Submit to acknowledgement, p50 and p99 | Longest pause | Serving again, median and slowest |
|---|---|---|---|---|---|
| Just started | 25 | 43, 72 | 92, 144 | 70 | |
| Warm | 60 | 43, 72 | 90, 135 | 64 | |
| 39 machines lose power for 15 s | 50 | 43, 172 | 100, 318 | 171 | 8.5 s, 12.6 s |
| 39 get `fault power-cut`, which tears writes, for 12 s | 50 | 36, 172 | 83, 270 | 159 | 8.0 s, 11.3 s |
| Ten come back at once with empty disks\* | 45 | 43, 86 | 79, 161 | 113 | 11.8 s, 13.0 s |
| Three sites | 30 | 122, 145 | 332, 538 | 155 | |
| Three sites, and 39 machines lose power for 15 s\* | 60 | 122, 290 | 359, 644 | 294 | 10.0 s, 15.8 s |
| The stub's machine falls silent, and then loses power | 22 | 36, 145 | 75, 1,527 | 1,452 | |
| 41 validators are cut off for 20 s | 42 | 36, 22,044 | 2,369, 21,555 | 20,300 | |

\* Of an earlier build than the other rows, as are the network sizes and the full disks below.

With 39 down, every commit needs all the other 81, so the slowest machine sets the p99. "Serving
again" counts from the start of the process. A client whose own node died waited up to 2.4 s, or 2.7 s
across sites.

During the partition nothing was acknowledged. The checker's `longest_pause_ended_us` puts the first
acknowledgement 1.0 s after healing began.

The three sites held 40 validators each, 80 ms apart, with the stub at one and the load at
another. A quorum needs a remote site, so the floors are:

| Wait | Round trips | Floor | Median |
|---|---|---|---|
| Ordered to committed, at a validator | 1 | 80 ms | 102 to 122 ms |
| Ordered to acknowledged, at the stub | 2 | 160 ms | 172 to 205 ms |
| Submit to acknowledgement | 3, or 4 through the third site | 240 or 320 ms | 332 ms |

Each build went through all nine cases on one ledger. `chaos observe` ran beside them with 200 tx/s and its reads, and the
checker found no violation in its record, the ledger or any validator's final disk.

## Network size

Each network ran 15,000 tx/s for 10 s to warm up and 15 s to measure, and then flat out for 15 s with
64 clients. There were three rounds, each on its own random draw of the large network's machines. The
saturation rate is given for each. The rest are medians of the three at 15,000 tx/s, in cores and MB/s.

| Validators | Saturation, thousand tx/s | Validator's CPU, median | Receives | Sends, median and most | Stub's CPU | Stub receives, sends | Ordered to committed, p99 |
|---|---|---|---|---|---|---|---|
| 4 | 163, 138, 141 | 0.60 | 0.63 | 0.16, 0.16 | 0.21 | 0.65, 2.5 | 36 ms |
| 16 | 148, 150, 149 | 0.52 | 0.63 | 0.05, 3.2 | 0.43 | 0.76, 7.0 | 43 ms |
| 64 | 137, 134, 141 | 0.56 | 0.66 | 0.02, 7.3 | 0.65 | 1.2, 7.3 | 51 ms |
| 120 | 126, 136, 135 | 0.61 | 0.69 | 0.01, 7.6 | 0.81 | 1.5, 7.6 | 61 ms |

A relay sends the most, 11 copies of each block, and no node sends more as the network grows past that.
What the stub receives is [bounded](../../docs/reference/timings.md#how-blocks-spread) by the pace of blocks. Flat out, the slowest
validators fall seconds behind the quorum.

## 300 nodes under faults

120 validators and 180 followers shared five 8-core VMs, and `chaos observe` offered 1,100 tx/s from a
sixth. Each host injected [every kind of fault](../../tools/checker/README.md#faults), and all lost power together every three
minutes. A fault counts once for each member that it strikes.

| Seed | Seconds | Faults | Acknowledged, tx/s | Submit to acknowledgement, p50 and p99 | Longest pause | Violations |
|---|---|---|---|---|---|---|
| 20100 | 1,400 | 8,456 | 1,096 | 1.3 s, 27 s | 21 s | 0 |
| 20110 | 1,400 | 8,643 | 1,099 | 1.3 s, 28 s | 23 s | 0 |

The longest pauses are blackouts, after which 60 nodes recover on each host's eight cores. The hosts stay
nearly saturated, so these waits show a starved network, and not the product's latency.
A run ended with up to 15 nodes whose flipped bit had not yet been repaired, which the checker
[allows](../../docs/evidence/chaos.md#what-is-not-checked). The run on one machine is [with the checker](../../docs/evidence/chaos.md#chaos-runs).

Set `TALLYFOLD_BINARY` to the unpacked program, and give each host a seed of its own.

```sh
tallyfold cluster plan --dir plan --hosts "$HOSTS" --validators 120 --followers 180 --accounts 20000 \
  --memory 256MiB --threads 1 --block-interval 200ms --retain 600 --segment-size 1MiB
bench/network/host strike plan/HOST work --seconds 1400 --gap 2s --seed 1    # On each host.
tallyfold chaos observe --cluster plan --record record --seconds 1400 \
  --rate 1100 --read-rate 100 --clients 128                                  # On another, meanwhile.
bench/network/host collect work HOST.tar.gz                                  # On each host, afterwards.
bench/network/host check record ./*.tar.gz                                   # With those copied over.
```

## A full disk

On the small network, `bench/network/full_disk.py` fails every write of one store with a full disk for a second, at
15,000 tx/s. With `--fill` it really fills the victim's 8 GiB file system, here for 4 s.

| Full | Reported within | Caught up after space returned | Longest pause | The others' ordered to committed, p99 and most |
|---|---|---|---|---|
| Each of the 22 writers in turn | 70 ms | 0.15 to 1.3 s | 91 ms | 51 ms, 102 ms |
| The file system | 40 ms | Within 40 ms of the last freed byte | 42 ms | 43 ms, 61 ms |

After each, the victim proved a read against a certificate, and at the end all four had one root.

## On one machine

These ran on 16 cores of an AMD EPYC VM and its one disk, which all the members and the load shared.

### Four validators

10 million accounts, with `--memory 8GiB --threads 4 --retain 300`, through gRPC and TLS. Each figure is the
median of three runs, and then the worst.

| Load | Goal | Rate | Submit to acknowledgement, p99 | Ordered to committed, p99 |
|---|---|---|---|---|
| Flat out for 6 s, 64 clients with batches of 1,000 | 300,000 tx/s | **258,000**; 221,000 | 452 ms; 503 ms | 410 ms; 410 ms |
| 15,000 tx/s for 8 s, with 100,000 fresh, proved reads a second in batches of 200 | Both held, and commit p99 within 20 ms | Both held | 42 ms; 44 ms | **22 ms**; 22 ms |

The reads' p99 was 17 ms, and 18 ms at worst. Both goals depend on the machine. Release 0.2.0 ran in turn with these
and gave 251,000 tx/s and 18 ms, but on a faster VM it gave 402,000 (334,000 at worst) and 15 ms (36 ms).

### Starts, overload and crowds

These are of release 0.2.0, with other work on the rest of the machine.

| Run | Result |
|---|---|
| Four validators on two cores each, 5 million accounts, a block every 24 ms, and 15,000 tx/s from the moment they serve | Ordered to committed, p99 of 43 ms in the first 2 s, and 13 to 18 ms after |
| 40 validators on one core, with their data in memory, and offered twice what they can take for 12 s | All 72,000 transfers were acknowledged within 24 s, and 30 were ordered twice |
| 300 nodes with no `--block-interval`, at 1,100 tx/s | Held, with a block every 350 ms and a median wait of 2 s. The disk sets that pace. That build checked signatures faster than this one |
