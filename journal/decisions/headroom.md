# One budget for large work

**Problem.** Each kind of call had a part of the memory, and anything larger than its part ran alone in it. So a dear block,
a large reply, a stream, a large submission and the reading of a version for a peer could all run at once, beside a full
cache, and each could take most of the bound. Several paths also read first and claimed afterwards.

**Design.** All of these borrow from one budget before they start (`src/rpc/memory/headroom.h`). The engine knows only a hook, so an
embedder and the simulation have no budget unless they give one. A version's size comes from its frames' indexes. A block
goes first, and holds its loan until it commits, or for 4 s after its own stores have synced: holding it longer would deadlock
with a peer that needs history before it can vote. Requests on their way in cannot wait, so a sixth is left for them.

**The cache.** It is emptied when the process's resident size says so, and not by an estimate, which would have emptied it
for every 4 MiB record on a small node. A thread looks every 50 ms, only while there is large work. Above half of the bound it
also returns jemalloc's freed pages at each look. Returning each page as it was freed came first, and was taken out: it tripled
a stub's processor time while large blocks arrived, and four of them at once then missed their deadline on a busy machine.

**Not built.** Shrinking the cache by the amount that is lent frees almost no slab. Watching the resident size at all times
would make a node whose state nearly fills its memory lose its cache again and again. [Lending to the cache](lending-to-the-cache.md) has since done both, for a loan only.

**What it does not count.** Values of unknown size, which are bounded by number. The links' large messages have
[rules of their own](../bugs/dear-blocks-that-arrive-pass-memory-bound.md).
