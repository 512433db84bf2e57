# The runbook for `contradicted` left the ledger stopped

**Found by** an independent model tester of runbooks.

**How it showed.** One validator had a longer run of the same genesis. It halted and was emptied, but the others stayed "at version 10 of 20" until all were stopped at once.

**Cause.** They kept its certificate in memory, and showed it to the stub and to whoever restarted.

**Fix.** A node gives such a certificate up, and heals again, once its holder has halted and been emptied, and every member has held nothing more for ten seconds. A holder that is only away is still waited for, since it may have the last copy of a payment.

The first version asked every node to have seen the halt. It passed the tester's script, but in the simulation the emptied node caught the certificate from the others, and stopped the stub again. So one that has it only at second hand need not have.

**Tests.** `DeadEnds.TheOthersGoOnOnceAContradictedValidatorIsEmptied` and the one after it.
