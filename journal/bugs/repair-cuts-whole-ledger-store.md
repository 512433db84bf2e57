# A repair cut a whole ledger store

**Found by** an independent model tester of the core.

**How it showed.** A node lost one old file of `events`, and the only other keeper lacked one version of it. The repair
cut the whole log, failed at that same version, and so deleted versions that no other member held.

**Cause.** When frames could not be put back in place the store was rebuilt from the floor, after the source had been
tried for one version only.

**Fix.** Before any frame that may be whole is cut, the source must give every frame that is to replace it.

A first fix made that trial only for a store that still reached the commit point, which missed this case.

**Test.** `ALedgerStoreIsNotCutWhenThePeersLackOneOfItsVersions` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** Such a store is fetched twice.
