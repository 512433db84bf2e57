# A mended file lost the certificate of older history

**Found by** a model-made design review of 0.4.0, and shown by an independent model tester.

**How it shows.** Once that range was set aside, its backup exited `not_found`.

**Cause.** The replacement did not take over the catalog's note.

**Fix.** It does.

**Test.** `Ranges.MendedRecordsKeepTheirCertificate`.
