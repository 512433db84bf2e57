# A follower that returned before the next commit served versions that were then given up

**Found by.** An independent model tester of the changes to permits and fences.

**How it showed.** A follower that permits had left out came back to an idle network. It proved its version 30
to a fresh read, and the next payment gave that version up.

**Cause.** Nothing showed the stub a follower's certificate.

**Fix.** A node that a later era's stub has passed over does not serve, and offers that stub its certificate.
The stub begins again from it.

**Test.** `Permits.AFollowerThatReturnsBeforeTheNextCommitBringsItsVersionsBack` in the simulation.
