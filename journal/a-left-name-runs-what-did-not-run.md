# A payment that did not run ran once its old name was replayed

**Found by** an independent model tester of the Python client.

**How it showed.** After going back, a payment ended as `DidNotRun` while a cut-off node still held an attempt. The
program paid again under its new name, and replayed the lost payment under the old one. The attempt then ran too.

**Cause.** The client assumes that nobody fills a gap in a name that it has left.

**Fix.** None was tried, and it is a known issue. The client could use up the gap and the payment's numbers first, or
stay in doubt.

**Test.** `test_what_did_not_run_under_a_name_that_was_left_never_runs`, which is expected to fail.

**Cost.** None.
