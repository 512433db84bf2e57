# A standby claimed terms that a dying stub had already passed

**Found by** the simulation, once an unrelated change had shifted its schedule.

**How it showed.** Beside a stub that died during each claim, a standby 100 ms away was refused six times, and took 3.3 s to take over.

**Cause.** It claimed the next of its terms above the highest that it had heard of. The rival raised the term once in each round trip, so only luck let such a claim arrive in time.

**Fix.** A stub that has been refused skips two more of its terms for each refusal, up to eight.

**Test.** `DistantStub.OneThatDiesDuringEachClaimDoesNotKeepTheStandbyOut`, unchanged.

**Cost.** Terms climb faster while stubs contend.
