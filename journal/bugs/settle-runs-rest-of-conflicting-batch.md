# Settling ran the rest of a conflicting batch

**Found by.** An independent model tester of the clients.

**How it showed.** A `first_sequence` batch ended in doubt, a standby used its first number, and `settle()` ran
the others.

**Cause.** Once in doubt, the batch was sent whole with no comparison.

**Fix.** `settle()` compares first too. Sending nothing more is not enough after a conflict, since the attempt
in doubt could still arrive. So the client uses up the remaining numbers with empty writes, and then reports
what the ledger holds for each. Using up only the next number would leave the later ones free to run.

**Test.** `test_settle_runs_none_of_a_batch_whose_number_was_taken_meanwhile` in
`tests/e2e/test_python_doubts.py`, which delivers the held attempt afterwards.

**Cost.** Those numbers are spent, so the other sender meets a `SequenceError`.
