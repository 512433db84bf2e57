# A node that could not close or enter blamed the stub

**How it showed.** From reading, before any release, and then in the simulation. A node that waited for closings, or could not save a handover, said that it heard no ordering stub.
A follower that ran without its signing key and was then added never finished healing, and would have signed the next closing with a key that it did not have.

**Cause.** Only a node that was starting described its absence from the epoch. And only a start checked that a validator has its key.

**Fix.** A stall gives the same description. A validator with no key takes no part, and names the setting.

**Tests.** `Members.ANodeThatCannotCloseOrEnterSaysWhy` and `Members.ANewcomerThatRunsWithoutItsKeyTakesNoPartAndSaysWhy`.
