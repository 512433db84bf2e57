# Sealing in the engine

## The problem

An old value cost as much as an old proof: 15 to 70 ms, growing with age. [Sealed files](sealed-files.md) could give it in a few reads, but no engine wrote them.
This is the first of three stages. It deletes no log, so the encoders are tried at no risk, and disk use rises. The design's throwaway prototypes had
compared it with repacking logs in place (567 B a transfer against about 225, and no read faster), and gave five tables in a stack on average, with each byte written 14 times.

## What it costs and gives

These are from `tallyfold bench` and `bench/sealed/old_values_benchmark`, with a million accounts of 64 digits, Zipf transfers and 1 GiB. The machine had three times as much
work as cores and a shared disk, so only counts and processor times mean much. The sealer then got at most half of one thread's time.

| Measure | Result |
|---|---|
| A sealed value, among 3,000 versions whose headers were mostly cached | 3 disk reads. In three runs, p50 0.52 to 0.75 ms and p99 7.4 to 9.1 ms. An earlier run's p99 was 17 ms |
| The same, with 63% of the versions not sealed | 416 reads, p50 18 to 28 ms, p99 66 to 126 ms |
| Sealed bytes a transfer | 96, beside 654 of logs |
| Reading the logs, sealing and merging | 20 µs of processor time a transfer |
| The sealer's share of the processor time at full load, one run | 5% |
| Its rate beside 15,000 transfers a second | 7,000 to 8,000 a second |

So a p99 of 2 ms has not been shown, and the cost to the main number has not been timed.

## Keeping up

One thread that rested after each turn sealed half of a steady 15,000 transfers a second. The sealer now takes up to eight workers when a range leaves more to do: at most half
the engine's threads, and one for each 4 MiB of its memory. So a node with under four threads or 256 MiB for its engine starts none, which spares a machine of many small nodes.
Reading, checking and encoding overlap, and proofs, tables and merges are shared out. A merge of records copies their pieces, and still proves the result.
Workers do not rest while commits are busy less than half of the time, counting `Prepare` and sync rounds of over 50 ms. Otherwise they share the one thread's allowance.

These runs of `tallyfold bench` had ten million accounts, 1 GiB, and 15,000 transfers a second in blocks of 150, for 90 s. They alternated with a build whose sealer never starts.
The machine had four to five times as much work as cores.

| Measure | With the sealer, three runs | Without it, two runs |
|---|---|---|
| Commit p50 in ms | 21, 21, 14 | 22, 18 |
| Commit p99 in ms | 154, 1,333, 192 | 193, 85 |
| Cores | 1.34, 1.14, 1.19 | 1.17, 1.11 |
| Peak memory in MB | 623, 628, 628 | 585, 586 |
| Versions sealed, of 9,000, by the one sealing that falls due | 5,880, 6,300, 6,300 | |

It keeps up: in the third run, which was watched, 63 s of load were sealed and merged in 19 s. The effect on the p99 is not settled. The machine's noise is as large as the difference,
and the second run's stall is unexplained, though it [did not recur on a quiet machine](disk-limit.md#sealing). The peak grew by about 40 MB, which is more than the sealer's thirty-second, though far from the bound.
In single runs with a million accounts, it stayed 230 to 400 versions behind at 100,000 a second, and flat out it fell back to one thread for 8 of 14 ranges.

A model-labelled review found that workers could take half of the sealer's memory, that a loop's thread count does not limit workers that are already awake, so merges need a pool of their own size,
and that one worker could rest while another held borrowed memory.

## The format, settled before any node stored it

**The footer lay beside its parity,** so one 8 KiB fault lost a whole file. I first meant to put the root's extent in the catalog, but the root nearly always shares
the footer's sector, so that would have saved nothing. Parity at the start of a group only moves the pair. A second footer mends that one case. Two interleaved parity
sectors mend any two neighbours anywhere, for 3.1% in place of 1.6%, and were chosen.

**A description** now has the parent header's hash, so neither a catalog nor a merge joins two histories. It has its range of leaves, for inclusion proofs in the next stage.
It also has its largest transaction and version. The first bounds each piece's decoding, at about 256 KiB of plain bytes for transfers in place of 256 MiB. Both let a merge be planned within its memory.

**Write sets may not be the state's updates,** since an embedder gives both. Checking in `Prepare` would tax every commit, break such programs, and say nothing of old logs.
The sealer instead compares each version's last writes with the shards' frames, which it must read for their roots anyway. A deletion that no shard logged is
the trap: it is right only if the key was absent, so that is looked up. At a version that disagrees, sealing stops until the floor passes it. Skipping it would
be right too, but a program that always disagrees would have its whole history read at each start, and one that often does would get a file for each version.

## Choices

- **Catalogs are named by their hash.** Two fixed names would need four copies, since either marker may survive a crash. The hash follows the marker's body,
  in every phase, so that a later stage can keep a catalog through a restore. Files and the catalog have tagged notes for horizons, log positions and a cold volume.
- **One rule covers gaps, retention and lost files.** A write found in the tables that lead up to a version is right. Otherwise the base is right if those tables reach it. Otherwise the logs answer.
  So a base below the floor need not be rewritten first, as the design had it. Until pruning replaces that base, keys that are seldom written are as slow as before.
- **Probes go through the disk's batch of reads,** in two rounds: every table's index list, then every piece. Threads for this would be idle in each of 120 nodes on one test machine,
  and the commit workers must not wait for reads. Pieces are decoded newest first, and only until the key is found.
- **The last 64 versions stay with the state,** which has them in memory. Otherwise an idle ledger's newest version would be read from files.
- **Sealed files are not a store's data.** Their damage is never given to a repair, which stops commits. The file is given up, and its range is sealed again.
  A lost catalog is not rebuilt from its files, since proving them costs about what sealing does. They stay as strays.
- **Pace is measured, not configured.** While versions are committed, the thread rests in proportion to the time that it has worked, waits for the disk included.
  A lower thread priority would not reach the disk or the simulation, and a starved thread could hold the marker's lock.
- **A range takes a thirty-second of the memory,** and not the design's sixteenth, since the trees lose what it takes. I blamed the low rate on a sixty-fourth, since each range costs about sixty syncs.
  Ranges three times as long were no faster: the thread was waiting for a processor, and then resting as long again. An engine of twelve threads now gives it three quarters of one, which has not been measured.

## What went wrong

- The margin for commits was two segments. A full disk gives up its reserve, which was more than that, so the sealer saw room and kept the space that commits were waiting for. The margin now counts the reserve.
- One pass of the gate covered a whole batch of reads in 22 logs. On a slow disk that held pruning back, which an existing simulation noticed. Each read now has its own.
- Reading a small value unpacked a piece of every table, with whatever large values its neighbours had: up to 4 MiB each, held three times, and counted by nobody.
  A model-labelled review found it. A read now takes no piece over 64 KiB, and leaves such keys to the logs. A limit on whole files would let one large value slow every old read.

## What is left

- Reads of pieces over 64 KiB borrow no memory, but take turns. Fifty readers beside records of 3 MiB took a node of 192 MiB to 108 in one run of `test_large_sealed_values.py`.
- A long merge holds sealing back, and a rollback or restart begins it again.
- The scrub checks sectors and parity, but only `verify` proves a whole file again. [Reads check what they give](../bugs/a-changed-sealed-value-is-served.md).
- A version of more than about a hundredth of the memory is sealed on borrowed memory, for which a very large block may wait if such blocks [go on for over a minute](../bugs/sealing-held-up-a-burst-of-large-blocks.md).
- Without workers, a range's 17 files are synced one after another.
- Workers do not notice a disk that they slow while its sync rounds stay under 50 ms. No run has been long enough for large merges.
- A list of changes that starts above the sealed point follows the logs to its end. Only the next one uses tables.
