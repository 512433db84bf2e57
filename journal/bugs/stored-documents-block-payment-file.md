# Other users' records blocked a payment file

**Found by.** An independent model tester of the clients.

**How it showed.** A file of 300 new client names exited as `invalid` on a ledger with many large records.

**Cause.** 256 proofs of absence, each with two neighbours, passed the limit on a reply.

**Fix.** The read is halved on that refusal, and stays so for the run.

**Test.** `test_sequences_are_read_in_smaller_parts_when_the_reply_would_be_too_large` in
`tests/e2e/test_client_refusals.py`.
