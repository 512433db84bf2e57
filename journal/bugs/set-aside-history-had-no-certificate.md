# History that was set aside had no certificate

**Found by** independent model testers of sealed history and of upgrades.

**How it showed.** `backup create --set-aside` exited `not_found` after a lost catalog, for history that was filled in below a gap, and for history that damaged stores had sealed only in part.

**Cause.** The one certificate was a note in the catalog, which only the last step before a discard wrote.

**Fix.** Every sealing that reaches the commit point notes its certificate. A range's is also copied to a file of its own, at the next start for what 0.4.0 set aside. A backup follows bridges downwards. A version with no certificate can still be saved, with a warning.

**Test.** `SetAside.ItsCertificateOutlastsTheCatalogEvenIfOnlyThatHadIt`, `SetAside.WhatWasSealedOfDamagedStoresIsBackedUp`.

**Cost.** One certificate for each file of records in the catalog, and one new kind of file, which 0.4.0 ignores.
