# An early replay was settled for ever

**Found by** an independent model tester of the clients, with a program written to 0.3.1's manual.

**How it showed.** After going back, a replay left a gap. The program expected `SequenceError`, and would then have sent the lost batches. It got
`UnsettledError`, and called `settle()` 5,000 times in 15 s with nothing paid.

**Cause.** Such a replay [is in doubt](a-left-name-runs-what-did-not-run.md), since an earlier process's attempt runs once the gap is filled. Nothing
public told this doubt from one that retrying ends, and the upgrade steps were silent.

**Fix.** It raises `EarlyError`, a kind of `UnsettledError`, and the changelog has the step. A program that does not take the step still loops, and pays nothing twice.

**Options that lost.** No answer is both safe and right for the unchanged program. By 0.3.1's manual, `SequenceError` and every other error but `UnsettledError` mean that the
batch will never run, so a program may pay it under other numbers. Filling the gap would make that true, but take the numbers that the program needs
for its lost batches. Nor can a client rule out an earlier attempt from what it has seen, since clients may take turns under one name.

**Test.** `test_a_doubt_that_only_filling_a_gap_can_end_has_its_own_error`.

**Cost.** One more error, and an upgrade step.
