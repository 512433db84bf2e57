# Reading sealed versions without logs

## The problem

After [sealing](sealing.md), only values and single transactions came from the files. Headers, proofs, statements and repairs still needed the logs, so none could be deleted.

## What it costs and gives

These are single runs of `bench/sealed/old_values_benchmark`, on 20 million accounts of 64 digits and 2.25 million Zipf transfers in blocks of 500.
The machine had five times as much work as cores, so counts and processor times mean most.

| Measure | Result |
|---|---|
| Sealed bytes a transfer, after merging | 184, of which marks are 78 (76 in the throwaway prototype) |
| A busy account's entries, four threads | 25,000 a second, at 20 µs each. With records from the logs, 22,000 at 26 µs |
| Sparse accounts' entries | 1,570 a second, at 2.7 reads and 520 µs each. The run from the logs was stopped before it ended |
| An old proof from the logs | p50 12 ms, p99 21 ms |
| The same with the logs failing | p50 78 ms and p99 1.3 s. In an engine that had proved nothing yet, 1.5 s and 3.7 s |

The last row includes the failed try at the logs. In its second run a proof made 22 reads of sealed files, and 11,000 of logs. The files' own time was not measured apart, so 100 ms is not shown.

## Choices

- **High accumulator nodes are stored after all,** from level 8 up, for a quarter of a byte a leaf. By estimate a sparse entry would hash eight pieces without them, and hashes three with them.
- **The ledger's own class still reads only logs.** Sealing and `verify` use it to compare, and would otherwise have compared the files with themselves.
- **Marks carry no shape.** In the prototype, two false leaves among empty marks gave a true root. A shard too small to log a level gets no file, and is hashed whole.
  A second level of marks was estimated at 85 B a transfer, and was not built.
- **All shards' marks are proved in one reading of the records,** and not in sixteen.
- **A scan keeps eight levels of hashes,** and the next one reads a 256th of the entries. Keeping every leaf would have no bound in a shard without marks.
- **One rule covers proofs and large pieces:** try the logs, then read the files again, two reads at a time. [That went](reading-below-the-horizon.md) when logs began to be deleted.

## What went wrong

- In a backlog, finding the marks at a range's end by their chains took 310,000 reads and 3 s of processor time for 144,000 transfers, against 1 s for records and tables.
  The sealer now reads on in the log while that finds marks. Its gain has not been measured.
- Three simulations of damage that nobody can mend failed, because the sealed files answered for it or mended it. They now keep their versions unsealed.
  It also follows that only the scrub finds damage in a sealed version's ledger logs.
