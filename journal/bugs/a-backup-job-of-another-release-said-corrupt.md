# A backup job of another release said `corrupt`

**Found by** an independent model tester of the runbooks.

**How it showed.** `backup create` of 0.4.0 against upgraded nodes, and the reverse, exited with `corrupt: offer is short or malformed`.

**Cause.** The offer's bytes had changed. Members compare their protocols when they link, but commands named none.

**Fix.** The request for an offer, with which every exchange starts, names its protocol. A node refuses any other as `mismatch`, and says which side is earlier. Release 0.4.0 refuses the extra byte as `invalid`, which a command reports in the same way. No old protocol is spoken.

**Test.** `Releases.*` in `tests/sync/server_test.cc`. Both directions were also run against the released 0.4.0.
