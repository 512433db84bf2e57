# Room for hot keys

**The problem.** With 100 million accounts of 64 digits in 1 GiB, page reads set the rate, and hot keys had 180 MiB: 529,000 of
them at 356 bytes each. The eviction policy was within 2% of a perfect cache, so only room or smaller keys could help.

**The roofline.** By [the earlier formula](deltas-and-hot-keys.md#the-roofline), a tenth more keys saves about 0.011 reads a transfer.
A key needs its entry, and the 5.6 hashes beside its path through a bucket of 48. That is about 245 bytes, and no hash can be shortened
without changing the proofs. So no one change here is worth more than 2% of the rate.

## What each change gave

A throwaway probe counted one shard's cache, and its figures are multiplied by 16. The machine had three to six times as much work
as cores, so rates mean nothing here and are left out. Bytes for a key include its bucket's delta.

| Change | By itself |
|---|---|
| The last sixth of a pool is in small pages, so no huge page is half used, and a shard's slack is 1 MiB, not 2 | The cache's limit rises from 273 MiB to 289 |
| A thin bucket's only held cell has no hash and no length | 356 bytes a key fall to 329. Three keys in four are alone in their bucket |
| The list of a base's blocks is packed | It takes 16 MiB, not 28, and the limit rises to 302 |
| The delta leaves out the bytes that equal a lone key's entry | 322 bytes a key fall to 311, in one pair of runs on a younger state. An earlier pair, just after uniform traffic, showed only 315 and 313 |

| Zipf, one state aged by 22 million transfers and more | Hot keys | Page reads | Processor µs | Peak MiB |
|---|---|---|---|---|
| Before | 529,000 | 0.603 | 51.9 | 786 |
| The first three | 629,000 | 0.584 | 51.0 | 774 |

Each is one run of 30 s, after 60 s of warming, and each aged the state by 5 million more. The old code reads 0.598 at 50 million, so
age explains a quarter of the gain at most. Deltas are sized by the cache, and took 8 of the 29 new MiB, which should spare some page writes.

With a million accounts, all cached, three pairs of runs took 16.2, 15.6 and 15.3 µs a transfer before, and 16.6, 15.4 and 15.7 with all four.

## Not built

These figures are computed.

| Option | Why not |
|---|---|
| Reading the base's index on demand | It would save 16 MiB more, or 0.009 reads. But every large value in the base would take three reads where it takes two, and damage to the index would become a new way for a read to fail |
| Keeping only some bits of each block's first hash | 8 MiB more. Repair and publishing need the exact ones, so there would be two kinds of list |
| Dropping the hash of every held cell | A change would hash its bucket's other hot keys again, and so would a proof. With one cell there is nothing to hash again |
| Charging slack exactly | It comes to the same 1 MiB, and would make the limit on deltas depend on what is cached |
| Twice as many sizes of slot | 8 bytes a key, less twice the slack |

## Wrong guesses

- That the 2 MiB of slack was a careless margin. It was about right on average, and the waste itself had to go.
- That the copy in the delta was worth 20 bytes a key. Most of a bucket's delta is its cold keys' changes, and a record that has its key in it is not matched.
