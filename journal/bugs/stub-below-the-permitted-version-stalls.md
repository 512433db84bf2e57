# A stub that began below the permitted version stalled the network

**Found by.** A model developer of the clients, in one run of the test of permits as a floor.

**How it showed.** Three validators waited for version 2, and granted a term at version 1. Once the fourth had
brought version 2 all four served, but the stub ordered its blocks on version 1, and nobody voted.

**Cause.** A validator that lacked the version of its permit still granted terms. A stub ignored any
certificate that was not of its own chain.

**Fix.** Such a validator grants nothing. A stub that has certified nothing, and is shown a later certificate
that no fence voids, ends its term and begins the next from that certificate. The second rule covers a holder
that returns after permits, before the next commit.

**Test.** `Permits.NoTermIsGrantedBelowThePermittedVersion` and
`Permits.LaterVersionsThatReturnBeforeTheNextCommitAreKept` in the simulation.
