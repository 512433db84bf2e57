# Blank validators fetched a snapshot of a given-up history

**Found by.** An independent model tester, in a run of random revivals.

**How it showed.** A validator at 103 missed going back to 3. The new history reached 80, and the other validators lost their disks.
With the right permits they fetched a snapshot of 103 and halted, which left no quorum.

**Cause.** A snapshot's certificate was checked only for its signatures, and the newest offer was taken. The earlier tests had
ledgers that were short enough to be replayed.

**Fix.** A snapshot that the fence voids is neither taken nor resumed, and a new fence interrupts the fetch. A validator with a permit
takes none below both the permit's version and its healer's target, since a shorter given-up history need not be void.

**Test.** `test_blank_validators_take_no_snapshot_of_a_given_up_history` in `tests/e2e/test_given_up_history.py`.
