# The one-node figures of 0.4.0

## The problem

[The last figures](disk-limit.md), 160,000 transfers a second within 100 ms and 169,000 flat out, came from a build whose sealing fell behind without bound. The release [keeps up](sealing-at-the-main-rate.md), so it had to be measured again.

## Method

Two machines with an AMD EPYC and no AVX-512 ran default settings on 16 cores, in a control group equal to `--memory`. Commonware had 7 GiB. Each state of ours was loaded once, had 15 to 25 s of traffic (none at 4112ea7), and aged from run to run.
This release's large Zipf runs lasted 8 to 25 s, after 15 to 20 s flat out. The others' lasted 8 to 10 s, after 5 or 6. Every run is shown, in its row's order.

**Both hosts had other tenants.** The waits below are the seconds for which the virtual processors waited for their host.

## The release, at dab411fe

The systems took turns. Before the three rounds `fio` gave 182,000, 172,000 and 116,000 reads a second, and their waits were 0.4, 170 and 101 s. The last three rows ran afterwards, with 101 s of waits in 153 s.

| Run | Thousands a second | p99, ms | Cores | Reads each | Bytes each | Peak MiB | Unsealed versions |
|---|---|---|---|---|---|---|---|
| Commonware | 99.9, 91.2, killed | 29, 29 | 2.15, 2.14 | 0.61, 0.63 | 411, 411 | 5449, 5281 | |
| 0.3.2 (a7d4011), flat out | 69.3, 38.9, 67.5 | 439, 881, 513 | 8.52, 6.15, 8.29 | 0.88, 0.90, 0.90 | 5348, 5354, 5229 | 911, 894, 919 | |
| Flat out | 136.1, 105.0, 124.1 | 244, 400, 343 | 8.65, 7.07, 8.48 | 0.63, 0.63, 0.62 | 1288, 1186, 1302 | 787, 749, 768 | 249, 946, 464 |
| Offered 100,000 | 99.8, 95.5, 71.1 | 131, 1833, 5893 | 7.15, 7.20, 6.47 | 0.63, 0.63, 0.63 | 1676, 1325, 1232 | 764, 780, 744 | 201, 1025, 806 |
| Offered 70,000 | 69.9, 69.7, 69.9 | 65, 179, 76 | 5.16, 6.07, 5.59 | 0.63, 0.63, 0.63 | 1595, 1873, 1783 | 755, 788, 790 | 192, 110, 158 |
| 0.3.2, offered 30,000 | 29.8, 29.7, 29.4 | 89, 343, 264 | 3.52, 4.62, 4.63 | 0.87, 0.92, 0.89 | 5370, 5230, 5216 | 880, 865, 885 | |
| 15,000 in blocks of 150, for 10 s | 15.0, 15.0, 15.0 | 31, 58, 62 | 3.30, 3.67, 3.88 | 0.73, 0.74, 0.73 | 5254, 6112, 5601 | 683, 688, 682 | 546, 480, 553 |
| Cached, blocks of 20,000, for 4 s | 864, 811, 770 | 262, 276, 312 | 12.3, 12.1, 11.5 | 0, 0, 0 | 552, 597, 599 | 1516, 1583, 1565 | 284, 533, 788 |
| Uniform, once, for 7 s | 15.3 | 1787 | 4.04 | 2.30 | 3666 | 709 | 688 |

Commonware's third run was killed, either at its memory limit or by our limit of 105 s. Time ran out before 0.3.2's other rows and two uniform runs.

## An earlier build, with the new sealer

This was b17471b2, which is "Let sealing keep up with the main job" before its review and rebase. `fio` gave 132, 142 and 71 thousand before the rounds on numbered names, and 153 to 184 thousand afterwards. The waits were 325 s in these runs' 695 s.

| Run | Thousands a second | p99, ms | Reads each | Unsealed versions |
|---|---|---|---|---|
| Numbered names, the first version (4112ea7) | 20.9, 21.7, 21.4 | 1383, 1227, 1444 | 4.05, 4.07, 4.47 | |
| Numbered names, in turn with it | 128.2, 54.7, 134.6 | 295, 587, 321 | 0.62, 0.60, 0.60 | 1288, 1438, 2235 |
| Flat out | 144.8, 118.1, 108.3 | 261, 305, 313 | 0.66, 0.62, 0.62 | 195, 209, 505 |
| Offered 140, 120, 100 and 80 thousand | 112.2, 116.4, 99.9, 62.3 | 5013, 770, 108, 5692 | 0.62 in all | 563, 411, 293, 217 |
| `--drift 10000000` | 79.1, 99.6, 95.7 | 594, 330, 408 | 0.83, 0.79, 0.79 | 320, 696, 441 |
| `--drift 1000000` | 83.0 | 445 | 0.99 | 239 |

NOMT was not measured: beside two builds, its load passed the 380 s that I had allowed it.

### Thirteen minutes, where the goal was thirty

The machine ends a run after 15 minutes. That build ran at 80,000 a second on the aged state, keeping 10,000 versions. A run of 45 s went first, to prune the older ones, with a p99 of 171 ms and no waits.

![Rate, p99, memory, disk and backlog over thirteen minutes](thirteen-minutes.svg)

The rate held on 5.3 cores, memory peaked at 775 MiB, and no sample had over 327 unsealed versions. The disk crept from 22.7 to 24.4 GB, so it is not shown to level off.
**The latency did not hold.** The p99 was within 100 ms in 23 of 39 samples, and three stalls made it 1,162 ms overall. The waits were 112 s, but were not sampled, so the stalls may be the host's or ours.

## What was published, and why

The main number is 70,000, the highest rate tried whose median p99 was within 100 ms. The release ran at nothing between that and 100,000.

I expected about 140,000, and first blamed the host. That is not all of it: the one quiet round, on a fast disk, gave 136,000 flat out and 131 ms at 100,000. A transfer took 64 µs there, against 45 before.
Sealing that keeps up is the likely cause, but the build before it did not run beside this one.

Also unexplained: on numbered names a clean start took 6.1 to 7.4 s, against about one on hex names, and the backlog grew. In four runs on busy hosts the newest proofs had a p99 of 2.4 to 3.6 ms, and in seven the older ones had 109 to 193 ms.
