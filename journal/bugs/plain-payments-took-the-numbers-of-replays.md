# Plain payments took the numbers of early and refused replays

**Found by** an independent model tester of the fixes to the clients.

**How it showed.** A replay was early, and its gap was then filled. A like payment with no number took the replay's, so that both were reported as paid and one ran. In Python the same befell a refused replay.

**Cause.** Such a replay blocked nothing. Python also forgot every refused replay at any other replay.

**Fix.** In both clients, no plain submission takes a number of an unsettled replay. Python forgets only the refused ones that a replay overlaps.

**Cost.** A caller that abandons an early replay must give `first_sequence` itself to pass those numbers.

**Test.** `test_no_plain_payment_takes_the_number_of_an_early_or_a_refused_replay`.
