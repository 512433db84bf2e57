# A saved proof was too large to verify

**Found by.** An independent model tester that checked a record of clients' requests.

**How it showed.** `transaction --save` wrote 265 MiB for a legal transaction whose keys JSON escapes, and
`verify-proof` refused it.

**Cause.** Proofs shared the 256 MiB limit on configuration files.

**Fix.** A proof may have 1 GiB. It holds at most 16 MiB of keys three times, at six bytes each.

**Test.** `test_the_largest_saved_proof_is_read_back` in `tests/e2e/test_command_output.py`.
