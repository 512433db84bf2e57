# A long list of opening accounts passed the memory bound

**Found by** an independent model tester of the operator's tools.

**How it showed.** Building version 0 took about 300 MiB for each million listed accounts, whatever `--memory` was.

**Cause.** The list was held as text, as a map, and as a sorted list with hashes, and all of that was made twice.

**Fix.** Each slice of the text is packed once, as keys and values in order of hash, and its text is freed. The engine's
caches are smaller by that much. A first start whose list cannot fit is refused, with the memory that it needs.
1.5 million accounts now peak at 148 MiB.

**Test.** `tests/e2e/test_opening_lists.py`.

**Cost.** Each listed key is hashed a few more times. The packed list stays in memory, since a repair may need version 0.
