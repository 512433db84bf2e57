# Permits waited for ever beside a lone closer

**Found by** an independent model tester of members.

**How it showed.** Only one of four validators had committed and closed a change. Two came back empty, and one was gone. Permits for the change's version were given, and nothing committed.

**Cause.** A closer answers no healer, so the empty ones heard no quorum and had no version to fetch. A change became the target only once more than F had closed.

**Fix.** A change that a permit names is the target too.

That alone failed: the epoch ended, which dropped the permits, and the new one waited for a second round. A validator now keeps the permit that led it to close, unless the change adds a validator.
The command has not asked a newcomer what it holds, so such a change still takes new permits, as the status and the manual say. `KeptPermitModel` shows that each part of this rule is needed. Its healing takes one step, so only the simulation has permits with both rounds.

**Test.** `DeadEnds.PermitsLeadEmptyValidatorsToAChangeThatOnlyOneHasClosed`.
