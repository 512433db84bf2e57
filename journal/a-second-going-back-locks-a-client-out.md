# A second going back locks a Python client out

**Found by** an independent model tester of the Python client.

**How it showed.** The ledger went back, the client paid, and it went back to the same backup again. With nobody else
writing, every call of that client was `UnavailableError`.

**Cause.** Once a client has seen a certificate of a later era it refuses all earlier ones, and the restored version has
only an earlier one.

**Fix.** None was tried, and it is a known issue. It ends with anyone's next commit. The same refusal is what keeps
given-up versions out, so an exception needs a quorum's word.

**Test.** `test_a_client_reads_after_a_second_going_back`, which is expected to fail.

**Cost.** None.
