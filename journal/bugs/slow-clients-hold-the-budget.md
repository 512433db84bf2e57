# Slow clients held the budget for large work

**Found by.** An independent model tester of the gRPC port, soon after [the budget](../decisions/headroom.md) came in. No release had it.

**How it showed.** Two subscribers took a 60 MiB version at 1 MB/s. A validator could not fetch that version from their
nodes, and nothing committed for two minutes. One such subscriber shut out retries, large submissions and backups. Receipts
of a dozen bytes waited behind one large reply, and blocks of 48 MiB cancelled a 60 MiB reply at every try.

**Cause.** A stream kept its loan until its last part had left, and only blocks could end that. Whoever waited for the loan
headed a queue that nobody could pass, and held its kind's whole room meanwhile. Memory for reading a version was claimed in
the room of the replies, which clients hold.

**Fix.** A stream drops its records when another needs the budget, and reads them again later. Reads for a peer or for a
submission's answer rank just below blocks. Both may use the last sixth beside a reply on its way out, and cancel it only if
that is not enough. Work that fits passes work that waits for a client. Reading and parsing have room that no client holds.

**Test.** `tests/e2e/test_thin_links.py`, and the last two tests in `src/rpc/memory/read_room_test.cc`.

**What remained:** work near the limit still cancelled a finished reply.

**A failed attempt.** Blocks were allowed to overdraw the budget beside a reply, instead of cancelling it. An idle node of 256 MiB then kept a 60 MiB reply through 24 MiB blocks, and peaked at 222 MiB.
With 20,000 transfers a second as well it reached 254 MiB, against 202 with a small reply, which leaves nothing for streams or peers. With 192 MiB the reply was still lost. A cancelled read can be made again,
while a node that passes a hard limit is killed, so that was undone. Waiting for the client would let one reader stop commits for half a minute.

**The second fix.** A reply that has borrowed is sent by its own thread, a MiB at a time. When other work wants the loan, the rest goes to a nameless file in the data directory, and is sent from there.
The connections' loop never touches the disk. It takes no more than a quarter of the free space, and the disk holds one reply at a time. It costs one more copy of such a reply, whose request stays counted until it has left.
`test_a_large_reply_outlasts_a_block_near_the_limit` shows it.

**Cost.** Another 32nd of the memory for reads. A contended stream may read its version once for each part.
