# Open issues of agreement

**Found by** an independent model review of the README and this journal, which admitted each without a test.

| Issue | Cause, and why it is open | Test that is expected to fail |
|---|---|---|
| [A starved stub keeps its term](../decisions/high-rates-and-bare-quorums.md) | Short pauses keep its probes under the bar. In the simulation they raise the p99 from 285 to 474 ms | `WideArea.AStarvedStubGivesWay` |
| [Returning validators end several terms](returning-validators-ended-several-terms.md) | Every healing must end a term, and a healer waits only 3 s for others | `SharedTerm.ThoughTheyStartFiveSecondsApart` |

No fix was tried for these. None loses acknowledged data.

Two were looked at again, by reading only:

- A lower bar for a starved stub would also depose one that is only busy, since its standby is idle.
- A healer that waited longer for others would leave the ledger on a bare quorum for as long, whenever they are down for good.
