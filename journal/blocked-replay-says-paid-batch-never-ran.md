# A blocked replay of a paid batch ended as `DidNotRun`

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** A restarted program replayed two paid batches during an outage. The first was in doubt, and the second "did not run".

**Cause.** Any failure to get a turn counted as `DidNotRun`. That is true of the call, but not of a batch that an earlier process sent.

**Fix.** Such a replay is in doubt. Settling it finishes the submission in its way, whose owner still gets its own receipts, and then sends it.

**Test.** `test_a_replay_that_is_blocked_is_in_doubt_and_can_be_settled`.
