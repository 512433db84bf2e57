# One key in two processes forked the ledger

**Found by.** An independent model tester of the stated limits.

**How it showed.** A validator failed over to a spare machine, and the old machine booted again. Both served.
After a partition and one ordinary disk replacement each side had a quorum, and the same money was paid twice.

**Cause.** Nobody compared a validator's boot ids across time, so the second process silently used up the one
fault that four validators tolerate.

**Fix.** A healer takes a numbered seat in its second round, and tells everyone. Healers, stubs and readers
count nothing from an earlier seat, and its process stands down and says why. Seats spread with every second
round, grant and new term.

**Test.** `tests/e2e/test_second_process.py`, and `Seats` in the simulation, where the earlier process is
never told. The model has a schedule that forks without each of four clauses.

Stopping on any higher seat was rejected. A process that died in its second round may have left one with a
single validator, and its successor would stop for nothing. So a seat names the process that it displaced, and
any other process only heals again. Seats were not stored, which [proved wrong](a-superseded-process-counted-again.md).

On real links the earlier process was at first not always told, since its peers send everything over their newest
link. A validator that hears no stub therefore asks a peer about its seat by a call, whose reply takes the same link. That call
was at first taken for a sync request, which showed as a test that sometimes failed. It now opens with a byte of its own.

A complete search finds no fork with a superseded process and one emptied disk. Searches with two disks, or from before
the second process starts, did not finish in 15 minutes.

**What remains.** Suppose that the earlier process and one other validator are cut off before the later one
starts, and that an emptied validator then joins them. Those three see exactly what they would if the key had
never been copied, so no rule that lets one disk be replaced while one validator is away can refuse them. That
is two lost validators of four.

**Cost.** About 12 bytes in each vote, and about 22 for each validator in second-round answers, grants and a
term's first bulletin.
