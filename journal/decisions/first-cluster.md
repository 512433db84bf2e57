# The first cluster

The tag `first-cluster` is commit 4112ea7475081b2e7b9450836210dc29026aa8b5: the first version in
which a cluster commits, confirms and recovers. Its state shards and Merkle tree are on
[RocksDB](rocksdb-layout.md), and later commits are timed against it.

    taskset -c 0-15 build/tallyfold bench --data DIR --accounts 100000000 --memory 1GiB \
        --warmup 2 --seconds 5 --json

Zipf transfers in blocks of 2,000, flat out, on the machine of [comparison.md](comparison.md).
Loading took 68 s.

| Run | tx/s | p50 ms | p99 ms | Reads/tx | Written B/tx | Peak MiB |
|---|---|---|---|---|---|---|
| 1 | 21,540 | 1,063 | 1,373 | 4.30 | 10,161 | 896 |
| 2 | 22,375 | 1,060 | 1,177 | 4.33 | 10,520 | 919 |
| 3 | 24,841 | 942 | 1,046 | 4.22 | 10,232 | 898 |

The latencies are those of a full queue of 12 blocks. Its `state_bytes` is always 0, and the cached
case was not measured at this commit. Later builds cannot open its data directories, which predate
format 1.
