# A blocked replay of a paid batch ended as `DidNotRun`

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** A restarted program replayed two paid batches during an outage. The first was in doubt, and the second "did not run".

**Cause.** Any failure to get a turn counted as `DidNotRun`. That is true of the call, but not of a batch that an earlier process sent.

**Fix.** Such a replay is in doubt. Settling it finishes the submission in its way, whose owner still gets its own receipts, and then sends it.

**Failed attempt.** At first only its thread remembered it, so a new payment could take its number, as an independent model tester showed.
Such replays now wait in one list, which blocks new submissions and is settled in order.

**Tests.** `test_a_replay_that_is_blocked_is_in_doubt_and_can_be_settled` and `test_no_new_payment_takes_the_number_of_a_replay_that_was_put_off`.
