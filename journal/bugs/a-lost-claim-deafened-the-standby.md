# A lost claim made the standby deaf to appeals

**Found by** an independent model tester of the core, as a lead. A model developer reproduced it in the simulation.

**How it showed.** The ordering stub heard too few validators that could vote, and appealed. The standby's first claim was lost on
the network. Once claims got through again, payments still stalled, though the standby reached a quorum.

**Cause.** A standby ignored appeals from below the highest term that it knew, and its own failed claim had raised that. Nor could it
take over by asking, since the validators still heard the old stub.

**Fix.** An appeal is stale only if the standby has seen a later term begin, by a bulletin or by winning it. That was already checked.

**Test.** `CutOff.AStandbyWhoseClaimWasLostStillHeedsAppeals` in the simulation, with a claim that reaches nobody and one that reaches
one validator.

**Cost.** None.
