# A few receipts from a large version got a node killed

**Found by.** An independent model tester of the gRPC port, in 0.3.0.

**How it showed.** Eight calls of `GetReceipt` at once, for a payment in a block with 60 MiB of values, killed a 512 MiB
node. Each reply was a dozen bytes.

**Cause.** Finding a receipt reads its whole version, and claimed nothing. So did leaves, a statement at the floor, the
parent of the floor, a submission's search for its own receipts, and history for a peer. A stream claimed only after it had
read.

**Fix.** A snapshot tells what reading it will take, and each of these claims that first ([the design](../decisions/headroom.md)). A run
of versions ends before a large one.

**Test.** `test_small_answers_from_a_large_version_stay_within_the_bound` in `tests/e2e/test_large_work.py`.

**Cost.** A few small disk reads to learn the size. Reads of large versions take turns.
