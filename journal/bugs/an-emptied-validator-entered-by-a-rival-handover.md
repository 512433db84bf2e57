# An emptied validator entered an epoch by a rival handover

**How it showed.** From reading, before any release, and then in the simulation. Retired keys signed a second handover, and an emptied validator entered by it, although its pin held the true one.

**Cause.** It may learn a handover before it reads its pin, and then compared only their epochs.

**Fix.** It compares their headers and records. If they differ it saves nothing, takes no part, and says why.

**Test.** `Members.AnEmptiedValidatorEntersByNoRivalOfItsPinsHandover`.
