# A withdrawn reader was not told `denied`

**Found by** an independent model tester of the network.

**How it showed.** Its stream ended as `unavailable`, where the manual says `denied`.

**Cause.** A reload only closed the socket.

**Fix.** Its subscriptions end as `denied`, and the socket closes a second later. Other calls under way still get no answer, since `denied` would tell a submitter that nothing was ordered.

**Test.** `test_withdrawn_reader.py`.
