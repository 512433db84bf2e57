# Lost payments looked paid

**Found by** an independent model tester of the clients, with a program written to 0.3.1's manual.

**How it showed.** The ledger went back past five payments while a sixth was in doubt. After `SequenceError` the program asked `receipt()` which
were lost. It got five receipts that were `ok`, where 0.3.1 gave `None`, and paid none of them again.

**Cause.** To [give up the sixth](a-left-name-runs-what-did-not-run.md), the Python client filled the lost numbers with empty writes, which succeed.

**Fix.** It fills them with a write that names one reserved key twice, which uses its number and ends as `invalid`. So no client or command shows it as
paid. The Python client's `receipt()` gives `None` for it, as it did for a lost number in 0.3.1.

**Options that lost.** Leaving the gap open lets the sixth run after it was disowned. Hiding empty writes would hide a program's own, and
mend only one client. `last_sequence()` must count the void numbers, since they cannot be used again, so that is an upgrade step.

**Test.** `test_a_number_that_was_used_up_does_not_look_paid`.

**Cost.** One more request in `receipt()` for a transaction that was `invalid`.
