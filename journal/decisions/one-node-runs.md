# One-node runs of 0.4.0

These are the three rounds, in order, behind [the figures](../../docs/evidence/performance.md). The build had the rebuilt tree, and the sealer from before it used idle cores.
`fio` gave 187,944, 172,126 and 150,366 reads a second.

| Run | Transfers a second | p99, ms | µs | Reads | Bytes |
|---|---|---|---|---|---|
| Flat out | 169376, 161382, 153832 | 162, 197, 206 | 59, 64, 63 | 0.60, 0.59, 0.59 | 880, 1045, 1040 |
| 120,000 | 119624, 119566, 119589 | 58, 69, 70 | 60, 65, 63 | 0.60, 0.59, 0.59 | 965, 1014, 1086 |
| 140,000 | 139344, 139436, 139404 | 86, 68, 90 | 63, 61, 62 | 0.60, 0.59, 0.59 | 973, 1014, 1030 |
| 160,000 | 159485, 159370, 153401 | 122, 194, 451 | 61, 62, 64 | 0.59, 0.59, 0.59 | 996, 1021, 1017 |
| Blocks of 150 | 14967, 14966, 14969 | 22, 21, 23 | 173, 162, 170 | 0.64, 0.66, 0.63 | 2209, 2053, 2091 |
| Uniform | 39997, 40543, 39876 | 715, 844, 746 | 205, 193, 218 | 2.06, 2.14, 2.16 | 1736, 1862, 2048 |
| Cached, loaded anew | 853494, 934073, 840210 | 221, 200, 236 | 17, 16, 17 | 0 | 525, 526, 523 |
| 200,000 accounts: plain, signed, groups | 607712, 590489, 389339 groups | 51, 51, 75 | 21, 22, 34 | 0 | 481, 492, 865 |
| 0.3.2, flat out | 83539, 62495, 65429 | 334, 529, 450 | 122, 132, 130 | 0.85, 0.89, 0.91 | 4292, 5386, 5145 |
| 0.3.2, 30,000 | 29734, 29689, 29573 | 69, 89, 94 | 109, 119, 121 | 0.87, 0.89, 0.89 | 5193, 5308, 5163 |
| 0.3.2, blocks of 150 | 14957, 14956, 14970 | 30, 33, 30 | 202, 224, 199 | 0.89, 0.92, 0.92 | 5729, 5858, 5740 |

The sealed files grew in every large Zipf run, from 64 to 565 MiB in all. Whether the sealer kept up was not measured, but they grew about as much in a run at 15,000 a second
as in one at 160,000, which suggests a backlog. Two uniform runs left fewer files and no more bytes, the third changed nothing, and the cached runs sealed nothing.
After the uniform runs, the p99 of proofs was up to 1.1 ms at the newest version and 61 ms at older ones.

On another machine d26fc18 gave 100,000 at a p99 of 80 (113) ms, 137,000 flat out and 867,000 cached, and took 2.2 cores for blocks of 150, against 2.6 now.
