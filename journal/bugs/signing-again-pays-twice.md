# Signing a file again paid its plain lines twice

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** A file held an expired cover and unnumbered lines. Sent again with a fresh cover, those lines ran again.

**Cause.** The default client name hashed the covers too.

**Fix.** It leaves them out. A file that 0.4.0 began goes on under its old name, if its covers are unchanged.

**Test.** `test_signing_a_file_again_pays_its_plain_lines_once`.
