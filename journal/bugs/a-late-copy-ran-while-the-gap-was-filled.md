# A late copy of a payment ran while its gap was being filled

**Found by** the project's CI, on a busy machine: `test_a_replay_never_runs_again_under_a_new_default_name` got a receipt where it expected `SequenceError`. So did 2 runs of 120.

**Cause.** After going back, the client filled the lost numbers in one request, and used up the payment's own in the next. A slow first answer had made it send
a copy to a second node, which arrived between the two and ran. The client reported that truly, and nothing was paid twice. But whether a payment was
made before its caller heard of going back depended on a race that the client itself had opened.

**Fix.** The last lost number and the payment's own go in one request.

**Test.** `test_an_attempt_finds_no_moment_to_run_between_the_clients_requests` sends the copy before each of the client's requests. The test that found it is unchanged.
`test_an_attempt_that_runs_as_the_gap_is_filled_is_reported` used the moment that has gone, so it now splits the request around the copy, as a change of stub could. Its assertions are the same.

**Cost.** None. It saves a request.
