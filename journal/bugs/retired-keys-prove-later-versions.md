# Retired keys could prove a later balance

**Found by** an independent model tester of the clients.

**How it showed.** `verify-proof` accepted a false balance of the newest epoch, signed by three retired keys.

**Cause.** Only the certified header was held to its epoch. The header in its accumulator could be any.

**Fix.** That header must be earlier, of the same ledger, and of its own version's validators. The Python and Go clients trust only the newest epoch, and now check the order too.

**Test.** `VerifierTest.ACertificateSpeaksOnlyForEarlierVersionsOfItsLedgerAndTheirValidators`.
