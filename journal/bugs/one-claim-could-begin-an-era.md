# One claim could begin an era

**Found by** a model tester, who read [warrants](../decisions/warrants.md) beside [rejoining](../decisions/rejoining.md). It was never released.

**How it showed.** The limits say that a thief of a stub's key needs three days of claims to begin an era, which may drop a certified change of validators.
In the simulation, validators that had rested for 100 s granted one claim that was 3,000 terms past the middle of their era. After three days they would have granted the next era.

**Cause.** Claims may raise the term by 31 a second, counted since it last rose, and nothing bounded what was saved up. Restarts no longer end a term, so a sound network may keep one for weeks.

**Fix.** At most a minute is saved up, which is 1,875 terms. An honest stub that is refused aims at most nine terms further for each listed stub.

**Test.** `LyingStub.SavesUpNoTermsWhileItClaimsNone`.

**Cost.** None.
