# A payment that did not run ran once its old name was replayed

**Found by** an independent model tester of the Python client.

**How it showed.** After going back, a payment ended as `DidNotRun` while a cut-off node still held an attempt. The
program paid again under its new name, and replayed the lost payment under the old one. The attempt then ran too.

**Cause.** The client assumed that nobody fills a gap in a name that it has left.

**Fix.** Before it leaves a default name with an attempt in doubt, it uses up the gap and the payment's numbers. If the attempt
slips in between, the caller gets its receipts, and the next call tells of going back. Staying in doubt would have blocked
the client for good, since it cannot replay under a name that it chose itself.

Two answers to a replay had the same fault, and are now doubts: that its first number is not the next, and `denied`. Neither says
anything of an earlier process's attempt. The first holds up nothing, so that the same client can fill the gap.

**Tests.** `test_what_did_not_run_under_a_name_that_was_left_never_runs` and the two after it, `test_a_replay_that_is_denied_is_in_doubt`
and `test_replays_that_were_put_off_in_the_wrong_order_are_all_settled`.

**Cost.** One [void write](lost-payments-looked-paid.md) for each lost number, after which the lost payments cannot be replayed under the old name, and its last
sequence no longer shows what was lost. A `first_sequence` that is too high by mistake raises `UnsettledError`.
