# Small changes to the large case, each by itself

Its verdict on buffers in huge pages is superseded by [a later trial](io-scheduler.md).

## The problem

With [one state layout](one-state-layout.md), 100 million accounts in 1 GiB ran at about 120,000 transfers a second on 9 of 16 cores. A profile with throwaway
patches had found a batch of reads outstanding 99% of the time, a disk that delivered half of what `fio` got, and hot keys with a tenth of the memory. It ranked eleven changes.

## The roofline

The disks of these runs gave 123,000 to 161,000 random reads a second. Taking 1.2 GB/s for synced writes, a transfer with 0.69 reads and 1,550 bytes needs
5.6 to 6.9 µs of the disk, which allows 145,000 to 180,000 a second. Its 70 to 80 µs of processor time allow 200,000 to 230,000. So better submission can gain a quarter at most, and
the goal of 250,000 needs fewer reads, fewer bytes and a third of the processor time. That is the rebuild of the tree and the cache.

## Method

A quiet machine, 16 cores, 64-digit names, Zipf, blocks of 2,000, a validator's share of 1 GiB. Switches in a throwaway build changed between phases of 2 to 4 s in one process, and a gain is the
median ratio of neighbouring phases. Rates drifted from 86,000 to 154,000 within one benchmark, so only ratios and counts mean anything. The cache's change cannot be switched, so two
builds each aged a directory of their own, and took turns.

| Change | Throwaway prototype | Here, by itself | Kept |
|---|---|---|---|
| Admit blocks by the node's own memory | Cached ×1.27 to 1.5 | Cached, blocks of 20,000: 856, 849 and 850 thousand against 604, 644 and 626, or **×1.36** | Yes |
| One reading thread for a device, oldest batch first | ×1.14 | **×1.08** over 12 pairs, from 0.83 to 1.21 | Yes |
| A steady budget for hot keys, and a bar that falls | Reads 0.87 to 0.68 | Reads 0.693, 0.694 and 0.689 against 0.728, 0.739 and 0.741. No gain in rate could be told from the noise | Yes |
| Write from a pool of 4 MiB of huge pages | ×1.12 | ×1.02 over 12 pairs, and ×1.00 without the reading thread | No |
| Under backlog, sync only every 25 or 40 ms | ×1.05 | 114, 106 and 110 thousand against 114 for the phases around them | No |
| 200 reads in flight, not 128 | | 112, 122 and 110 thousand against the same 114 | No |
| Checkpoint a third or a quarter as often | 150 B fewer, ×1.03 | About 100 B fewer, but 80 and 65 thousand in two phases. The cause was not traced | No |
| Deltas of 32 bytes at most, not 43 | | 0.02 fewer reads and 250 B more, which cancel | No |

Not tried: flat nodes and buckets of 32 keys, which belong to the rebuild; one ring for the 22 syncs and faster checks of certificates, which are for small blocks; and one copy of each block in the vote log.

## What failed first

- **The reading thread gained nothing while it woke for 16 reads at a time** (114 against 113 thousand). Waking for each one gave 121. Fewer system calls were worth less than a queue that is always full.
- **A bar that was free to fall swung between a heat of an eighth and of nine.** At the bottom every cold key was hashed into a thin bucket and evicted again, which took up to 104 µs a transfer against 73.
  It now stops at a heat of 1.2, so a key must have changed twice.
- **Huge pages for writes** were built whole, with slots that never wait, and deleted (commit 81985ae). The prototype's gain came from one virtual disk's ring of descriptors, and did not show on two others.
- A model review found three faults in the kept changes. One slow read kept every new batch out, so the thread now waits only 2 ms while its queue has room. Nothing was evicted while the coldest
  thin bucket was in use. And a large node held eight dear blocks at once, where the fetcher counts on one.

## Why one thread for each device

One for the process would let a hung volume of old history stop commits. Batches of up to 128 reads stay on their callers' threads, so a client's read never waits behind a block's thousands.

## Together

Against release 0.3.2, with the new layout, the large case went from 67,600 to 137,000 a second, and the cached from 571,000 to 867,000. Uniform traffic fell from 35,400 to 32,100, in runs that began 3 s after
a start: 2.28 reads a transfer against 2.02 point to the scan for hot keys, which does not give way to commits. Earlier runs of the draft had 51,500 once warm. That scan is the next thing to look at.

## The limit that is left

The prototype's 0.87 was not reached by the old cache here, perhaps since 25 million transfers had not filled its deltas. Of the trees' 573 MiB, nodes take about 210, slabs' holes 30 to 60, and deltas
and hot keys together 170 to 180. A delta of 20 bytes has 32 of header, slot and rounding. Only a new layout in memory frees that.
