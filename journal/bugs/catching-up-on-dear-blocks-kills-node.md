# Catching up on dear blocks got a node killed

**Found by.** An independent model tester of the gRPC port, in 0.3.0. The manual listed it as an exception to the bound.

**How it showed.** A 512 MiB follower was far behind, and every 16th version was a block of 60 MiB. It was killed by its
control group at each start.

**Cause.** It asks for eight ranges at once, and a batch always holds its first block, however large. Reading ahead stopped
only once such a batch had come, and by then all eight were on their way.

**Fix.** A request that reads ahead says that it wants only small versions, and gets an empty batch if the first is large.
That range is asked for again when it is next. A large version always begins its own batch, so the node that serves it can
borrow the memory first ([the design](../decisions/headroom.md)). A backup does not set the flag, so that it still works against an older
node.

**Test.** `test_a_node_that_is_far_behind_fetches_one_dear_block_at_a_time` in `tests/e2e/test_block_limit.py`.

**Cost.** A flag in the members' protocol. Blocks of over about 2 MiB are fetched one at a time.
The case above took 19 s on a busy machine, and peaked at 337 MiB. That is about 2.5 s for each of its eight dear blocks,
which is read and checked by the peer, sent, checked again and committed, one step after another.
