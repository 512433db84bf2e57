# A withdrawn reader was not told `denied`

**Found by** an independent model tester of the network.

**How it showed.** Its stream ended as `unavailable`, where the manual says `denied`.

**Cause.** A reload only closed the socket.

**Fix.** Its streams and reads end as `denied`, and the socket closes a second later. A submission or an admin's call that is under way ends as `unavailable`, which is the truth: it may yet take effect.

**Test.** `test_withdrawn_reader.py`.
