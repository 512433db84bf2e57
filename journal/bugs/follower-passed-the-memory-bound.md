# A follower's records took a validator past its memory bound

**Found by** the project's own notes, and shown by an independent model tester of the stated limits.

**How it showed.** With a follower's certificate, four unfinished requests of 255 MiB took a validator of 256 MiB to
1,047 MiB.

**Cause.** Only messages were counted while they arrived, and one alone could be of any size. Requests and replies were
not counted at all.

**Fix.** Each record is judged by its header, before memory is taken. Requests are small. A reply must be the first to a
call that is waiting. A message is bounded by the largest legal block, or by 1 MiB from a follower to a validator. A
reply that a node has asked for is still bounded only by the transport's 256 MiB, since one version's records can be
that large.

**Test.** `test_a_followers_huge_records_take_no_memory_at_a_validator` in `tests/e2e/test_link_arrivals.py`.
