# No test read a saved claim

**Found by** a model that read the change which added claims.

**How it showed.** It had not yet. A `claim` or an `owner` that cannot be parsed counts as absent, so a release that changed their
bytes would have passed every test, and left upgraded stores unprotected.

**Cause.** Each test wrote and read these files with the same build. The manual did not name their checksum.

**Fix.** A test holds bytes that were put together from the manual, which now names the checksum.

**Test.** `test_the_saved_bytes_of_an_owner_and_a_claim_are_read`. It fails on 0.3.1, which reads no claim.

**Cost.** None.
