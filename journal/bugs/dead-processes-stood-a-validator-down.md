# The seats of dead processes stood a validator down

**Found by** a model's reasoning about [seats](a-superseded-process-counted-again.md).

**How it showed.** A validator died several times while healing, and only one peer heard of those seats. It then healed on an old disk while that peer slept. When the peer woke, the validator said that another process had taken over.

**Cause.** Its seat's number was only above those that its disk and quorum knew. Two higher seats in a row look like a live successor that has restarted.

**Fix.** The number is also no lower than the clock, so a later process outranks earlier ones that it never heard of. The rules always allowed any higher number, and the model has no numbers, so safety still depends on no clock.

**A failed attempt.** The first number was the clock alone. An independent model tester showed that one start with a clock that was ahead then outranked a later permit, and stopped the ledger. The era now comes before the clock.

**Options that were reasoned and rejected.** A seat that lists its ancestors changes the vote log's format, and a crash loop outruns any bound on the list. Healing again in silence would let an old process depose the one that operators mean to keep.

**What that left.** If the clock had gone back to before the dead processes ran, it still stood down, until it was restarted.

**A second failed attempt.** A trial build stood down only for a seat that names the process itself, and no longer for two higher seats in a row. That ended this case.
But six cases of `SecondProcess` then failed, in which the earlier of two live processes must stand down after the later has restarted or an epoch has begun. Both cases show a process the same two seats, so parting them needs more in a seat, which changes A12.

**The last fix.** A seat now says how far the ledger had got: the sum of term and commit point that over a third of its first round had reached. A later first round hears one of those, so no dead process's seat can show more than a live one heard of.
A successor's does, since healing closes a term or passes 32 versions. That replaced the test for two higher seats, and the figure took the place of the earlier seat's number, so the vote log kept its format.
Before a ledger's first term nothing has moved, so an earlier process that missed two seats then heals again and takes over.

**Cost.** Up to seven more bytes in each ballot, and fourteen for each seat in a list.

**Tests.** `Seats.NorDoTheSeatsOfTwoDeadProcessesMakeItStandDown`, which now runs real processes where it had planted a seat. `NotEvenIfItsClockWentBack` sets the clock back. `APermitOutranksThoseOfAClockThatWasAhead` has the tester's case.
