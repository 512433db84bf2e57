# Filling a gap outlasted the timeout

**Found by** an independent model tester of the clients.

**How it showed.** The ledger went back by 300,000 of a Python client's payments. `settle()` took 13 s, with a timeout of 3 s.

**Cause.** Each request of empty writes gets an attempt's time however near the deadline is, and nothing bounds their number.

**Fix.** A call stops between requests once its time is up, and stays in doubt. The next goes on from the ledger's last sequence.

**Test.** `test_a_call_stops_filling_a_long_gap_at_its_timeout`.

**Cost.** A long gap takes several calls of `settle()`.
