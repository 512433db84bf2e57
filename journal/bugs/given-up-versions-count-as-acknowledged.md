# A lagging node took given-up versions for acknowledged

**Found by.** The model developer of fences, by reading.

**How it showed.** A follower had heard that version 9 was acknowledged, and held only 3. It ran on while the
network went on from 3. It would then have acknowledged new versions up to 9 on its own commit, without a
quorum's markers.

**Cause.** The acknowledged version only ever rose.

**Fix.** It falls to the fence's version when the node learns of a fence.

**Test.** `Fence.AFollowerForgetsThatVersionsWhichItNeverGotWereAcknowledged` in the simulation.
