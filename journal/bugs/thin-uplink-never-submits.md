# A large request never got through a thin link

**Found by.** An independent model tester of the clients.

**How it showed.** Over 4 Mbit/s, both clients sent one 4 MiB request for two minutes without success.

**Cause.** Four copies shared the link, and each ran out of time. An attempt's time was capped at 30 s in the
commands, and never grew in the Python client.

**Fix.** After two attempts in a row run out of time, one goes at a time, and its time doubles up to the
timeout. `settle()` starts from what the earlier attempts showed.

That alone failed now and then in both clients: copies that were given up went on filling the link. So a
request of 1 MiB or more gets one second copy at most, and none once an attempt is lost. So does the read that proves it.

A node ends a reply that is taken slowly when another reader needs its memory. Two clients on thin links can
thus make each other start again, which costs them time.

**Test.** `test_copies_of_a_request_stop_crowding_one_link` in `tests/e2e/test_client_refusals.py`.

**Cost.** A client that meets four silent nodes in a row waits longer for the fifth.
