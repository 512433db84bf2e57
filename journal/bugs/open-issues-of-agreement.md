# Open issues of agreement

**Found by** an independent model review of the README and this journal, which admitted each without a test.

| Issue | Cause, and why it is open | Test that is expected to fail |
|---|---|---|
| [A validator stands down for two dead processes](a-superseded-process-counted-again.md) | Their seats look like those of a live successor that has restarted, and healing again in that case forked the ledger | `Seats.NorDoTheSeatsOfTwoDeadProcessesMakeItStandDown` |
| [A starved stub keeps its term](../decisions/high-rates-and-bare-quorums.md) | Short pauses keep its probes under the bar. In the simulation they raise the p99 from 285 to 474 ms | `WideArea.AStarvedStubGivesWay` |
| [A catch-up in little memory barely gains](a-catch-up-was-slower-than-a-busy-ledger.md) | Memory bounds its requests. With 192 MiB at 80,000 tx/s, three simulated seconds away took from 6 to 29 s to make up. Six took over 8 s on all of eight seeds, and under 6 s with 1 GiB | `WideArea.AReturningValidatorWithLittleMemoryServesWithinSeconds` |
| [Returning validators end several terms](returning-validators-ended-several-terms.md) | Every healing must end a term, and a healer waits only 3 s for others | `SharedTerm.ThoughTheyStartFiveSecondsApart` |

No fix was tried for these. None loses acknowledged data.

Three were looked at again, by reading only:

- Seats of dead processes carry nothing that a live successor's lack, so a fix needs a new field and a new search of the model.
- A lower bar for a starved stub would also depose one that is only busy, since its standby is idle.
- A healer that waited longer for others would leave the ledger on a bare quorum for as long, whenever they are down for good.
