# Dear blocks that arrived while another committed passed the memory bound

**Found by** a test of three members that submit near-limit blocks at once, which failed now and then.

**How it showed.** A 512 MiB node with a slow disk and a submission of its own peaked at a fifth over its bound.

**Cause.** A block of 64 MiB takes five times that to commit, and a node's own submission once more. Nothing else counted:
the next block as it arrived and decoded, a reply or a relayed block in a link's queue, or a copy for each peer that asked.
And a block gave its loan back when it had synced, though it holds its memory until it commits.

**Fix.** A node is *full* from when a dear block enters its pipeline until that commits (`Fetcher::IsFull`).

- A large message then waits unread in its sender's queue, for up to 8 s, and is dropped after that.
- A full node fetches no block, takes no large reply, and copies blocks only for a stub.
- A dear block or a large read first lets the links' large messages pass, for up to 5 s (`src/rpc/memory/link_memory.h`).
- The loan lasts until the commit.

Every wait ends without another node's help. A block that has synced keeps others out for only 4 s more, so one that an
ended term left behind cannot keep out the live term's.

**Tried first.** Dropping the message at once. The followers then fetched most blocks from history, and serving those killed
the validator in four runs of eleven.

**What was left.** Work went on beside the messages when a wait ran out, and replies had no bound. [Both are closed](links-took-a-node-past-its-bound.md).
The test of three submitters is not in the suite. In twenty runs on a very busy machine no member died, and the peaks were 366 to
481 MiB. But one submission lost the race for the stub's queue until its 27 s were over.

**Tests.** `test_dear_blocks_that_arrive_during_a_slow_commit_stay_within_the_bound` in `tests/e2e/test_block_limit.py`.

**Cost.** A node that catches up no longer fetches one dear block while it commits another. A block near the limit commits
only once it has been relayed. Small messages wait behind a large one that is unread.
