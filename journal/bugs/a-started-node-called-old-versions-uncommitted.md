# A node that had just started called old versions uncommitted

**Found by** CI, once, in a test of archives.

**How it showed.** A follower that had served for under a second refused a read of version 2 of 420 as `not_yet_committed`.

**Cause.** Reads [show only pinned versions](../decisions/reads-and-failing-pins.md), and a node that starts knows of none. Such a read waited only the half second that is allowed for a lagging commit.

**Fix.** A read of a version that the node has committed waits 5 s for the pins.

**Test.** `test_a_payment_is_shown_only_once_it_is_pinned` reads a version whose pin is a second late.

**Cost.** While pins fail, such a read takes 5 s to be refused.
