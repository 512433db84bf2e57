# A superseded process swallowed its successor's messages

**Found by.** An independent model tester of the changes to mending.

**How it showed.** The old process had stood down and ran on. When a peer restarted, the old process dialled
it, and its link became the newest. The validator was then silent to that peer, and one more validator down
stopped the ledger. The fault came with seats, and was never released.

**Cause.** A superseded process answered nothing, but kept dialling and accepting links.

**Fix.** It ends its links and refuses new ones.

**Test.** `tests/e2e/test_second_process.py`.

Members must still find the process that has taken over at the validator's address.
