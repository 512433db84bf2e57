# The seats of dead processes stood a validator down

**Found by** a model's reasoning about [seats](a-superseded-process-counted-again.md).

**How it showed.** A validator died several times while healing, and only one peer heard of those seats. It then healed on an old disk while that peer slept. When the peer woke, the validator said that another process had taken over.

**Cause.** Its seat's number was only above those that its disk and quorum knew. Two higher seats in a row look like a live successor that has restarted.

**Fix.** The number is also no lower than the clock, so a later process outranks earlier ones that it never heard of. The rules always allowed any higher number, and the model has no numbers, so safety still depends on no clock.

**A failed attempt.** The first number was the clock alone. An independent model tester showed that one start with a clock that was ahead then outranked a later permit, and stopped the ledger. The era now comes before the clock.

**Options that were reasoned and rejected.** A seat that lists its ancestors changes the vote log's format, and a crash loop outruns any bound on the list. Healing again in silence would let an old process depose the one that operators mean to keep.

**What is left.** If the clock has gone back to before the dead processes ran, it still stands down, until it is restarted. That is a known issue.

**A second failed attempt.** A trial build stood down only for a seat that names the process itself, and no longer for two higher seats in a row. That ended this case.
But six cases of `SecondProcess` then failed, in which the earlier of two live processes must stand down after the later has restarted or an epoch has begun. Both cases show a process the same two seats, so parting them needs more in a seat, which changes A12.

**Cost.** Up to seven more bytes in each ballot, and fourteen for each seat in a list.

**Tests.** `Seats.NorDoTheSeatsOfTwoDeadProcessesMakeItStandDown`, which now runs real processes where it had planted a seat. `NotEvenIfItsClockWentBack` is expected to fail. `APermitOutranksThoseOfAClockThatWasAhead` has the tester's case.
