# What the correctness fixes cost one node

The main job ran at ecd5e9e6, before the fixes, against three later builds.

**At 1ce2f716, release 0.4.1, 286 commits later, both medians are worse, but within the earlier build's range.** At 70,000 transfers a second the median p99 was 73 ms before (62 to 88) and 81 after (69 to 104). One run of the later build missed the goal of 100 ms.
Flat out the median fell by 1.7%, from 133,800 to 131,500 a second. The later build had the fastest run and the slowest, and trailed in three rounds of four. A small cost is neither shown nor ruled out.
The published 76 ms lies within both builds' ranges, and every run flat out beat the published 124,000 a second.

**At 78021add, 249 commits later, the runs show no cost.** At 70,000 transfers a second the median p99 was 75 ms before and 72 after, and no run's was over 77.
Flat out the median fell by 2.6%, from 124,500 to 121,300 a second, which is within the earlier build's range. Each build led in two rounds of four. The published 76 ms and 124,000 a second lie within both builds' ranges.

The first comparison was with 49954542, 170 commits after ecd5e9e6. **At 70,000 transfers a second these runs show no cost:** the median p99 was 99 ms before and 98 after.
**Flat out the median fell by 10%,** from 127,000 to 114,000 a second, just below the earlier build's range. The later build also had the fastest run and led in two rounds of four, so a loss is neither shown nor ruled out.

## Method

Each comparison had a fresh, otherwise idle virtual machine with an AMD EPYC of 32 cores, held to 16, on ext4 over a virtual disk. Its processors waited under 0.4 s for their host in each row below.
Each build loaded its own state of the full size once, and ran 15 s flat out on it. Then the builds took turns for four rounds of these two commands, and the states aged from run to run.

    job="taskset -c 0-15 build/tallyfold bench --data $PWD/large --accounts 100000000 --memory 1GiB
         --name-digits 64 --block 2000 --warmup 15 --json"
    $job --rate 70000 --seconds 20
    $job --seconds 8

[The documented command](../../docs/evidence/performance.md#running-it) warms up for 20 s and measures for 30. No control group limited the memory here. The process peaked at 791 MiB in both builds of the first comparison. In the second it peaked at 776 before and 781 after, and in the third at 781 before and 776 after.

## Every run, in order

### First, against 49954542

| Round | Build | Achieved of 70,000 | p50, ms | p99, ms | Cores | Flat out, a second | Its p99, ms |
|---|---|---|---|---|---|---|---|
| 1 | Before | 69,884 | 41.9 | 140.7 | 4.3 | 115,401 | 266 |
| 1 | After | 69,875 | 46.3 | 107.8 | 4.9 | 115,592 | 297 |
| 2 | Before | 69,807 | 59.4 | 114.2 | 6.4 | 130,545 | 254 |
| 2 | After | 69,857 | 55.3 | 89.0 | 6.2 | 141,425 | 238 |
| 3 | Before | 69,838 | 47.3 | 84.3 | 5.3 | 129,772 | 276 |
| 3 | After | 69,881 | 45.1 | 70.6 | 5.7 | 109,666 | 312 |
| 4 | Before | 69,865 | 46.2 | 79.8 | 5.1 | 125,079 | 264 |
| 4 | After | 69,825 | 53.3 | 114.7 | 5.7 | 112,872 | 314 |
| **Median** | Before | 69,852 | 46.8 | 99.2 | 5.2 | 127,426 | 265 |
| **Median** | After | 69,866 | 49.8 | 98.4 | 5.7 | 114,232 | 304 |

### Second, against 78021add

| Round | Build | Achieved of 70,000 | p50, ms | p99, ms | Cores | Flat out, a second | Its p99, ms |
|---|---|---|---|---|---|---|---|
| 1 | Before | 69,829 | 38.9 | 73.9 | 4.5 | 118,443 | 285 |
| 1 | After | 69,852 | 36.7 | 69.1 | 4.2 | 121,290 | 286 |
| 2 | Before | 69,870 | 44.1 | 76.4 | 5.5 | 135,471 | 271 |
| 2 | After | 69,858 | 43.2 | 68.7 | 5.3 | 134,360 | 250 |
| 3 | Before | 69,836 | 43.1 | 76.4 | 5.1 | 128,565 | 257 |
| 3 | After | 69,841 | 43.8 | 74.2 | 5.4 | 119,866 | 280 |
| 4 | Before | 69,897 | 45.6 | 74.2 | 5.3 | 120,503 | 274 |
| 4 | After | 69,861 | 43.8 | 76.6 | 5.5 | 121,362 | 255 |
| **Median** | Before | 69,853 | 43.6 | 75.3 | 5.2 | 124,534 | 272 |
| **Median** | After | 69,855 | 43.5 | 71.6 | 5.3 | 121,326 | 268 |

### Third, against 1ce2f716

| Round | Build | Achieved of 70,000 | p50, ms | p99, ms | Cores | Flat out, a second | Its p99, ms |
|---|---|---|---|---|---|---|---|
| 1 | Before | 69,894 | 39.9 | 88.0 | 4.4 | 131,425 | 244 |
| 1 | After | 69,803 | 43.1 | 85.5 | 4.8 | 130,641 | 295 |
| 2 | Before | 69,892 | 38.7 | 61.7 | 5.4 | 139,647 | 226 |
| 2 | After | 69,858 | 49.5 | 104.4 | 6.0 | 132,266 | 237 |
| 3 | Before | 69,850 | 41.6 | 74.7 | 5.2 | 136,102 | 256 |
| 3 | After | 69,895 | 39.9 | 69.4 | 5.7 | 144,273 | 245 |
| 4 | Before | 69,780 | 43.1 | 71.7 | 5.3 | 130,696 | 284 |
| 4 | After | 69,831 | 41.8 | 77.1 | 5.1 | 128,857 | 272 |
| **Median** | Before | 69,871 | 40.7 | 73.2 | 5.3 | 133,764 | 250 |
| **Median** | After | 69,845 | 42.5 | 81.3 | 5.4 | 131,454 | 259 |

## What it does not show

- **The wait for the pins.** The benchmark's replica writes its pin, but the stand-in for the network counts each certified version as acknowledged. [Four validators](../bugs/a-pin-lacked-an-acknowledged-payment.md) measured that wait.
- **A small cost.** In the first comparison each build's p99 spread over 44 ms or more, and a run's p99 rests on about seven of its 700 blocks. The later build's 3 ms more at p50 and half a core more are within the earlier one's range. In the second, each build's rate flat out spread over 14,000 a second or more. The median flat out fell in all three comparisons, by 10%, 2.6% and 1.7%.
- **The published p99 of 76 ms on every machine.** In the first comparison neither build's median matched it, and each went over 100 ms in two runs of four.
- Long runs, other workloads, gRPC, networks, recovery, or any commit after 1ce2f716.
