# A payment that "did not run" ran once its era was stripped

**Found by** an independent model tester of changes of members. The README had it as a limit.

**How it showed.** After going back, `settle()` said that a payment never would run. A false node passed it on without its era, and it ran. Where whole machines were put back, the payment instead stayed in doubt until the lost numbers were used again.

**Cause.** The verdict rested on the request's era, which nothing signs.

**Fix.** The Python and Go clients use up the gap and the payment's numbers with empty writes, and compare. If the caller chooses numbers, they report a doubt that blocks nothing. The marker transaction is gone. [The decision](../decisions/one-nodes-word.md) has the options.

**Cost.** One empty write for each lost number, 1,000 to a request. Those numbers cannot be replayed afterwards.

**Test.** Five scenarios of going back in `client_scenarios.py`, whose `pass_on` now always strips the era.
