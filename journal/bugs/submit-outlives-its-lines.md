# `submit` went on after the ledger had given up its lines

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** The ledger went back between two requests of one run, which exited 0.

**Cause.** The run followed into a new era with no look at what it had printed.

**Fix.** It first proves that the newest header that it has shown leads to a fresh one, and otherwise ends as `unavailable`.

**Test.** `test_a_run_stops_if_going_back_gives_up_its_lines`.
