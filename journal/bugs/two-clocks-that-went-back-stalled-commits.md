# Two clocks that went back stalled commits

**Found by** a model tester, on real processes.

**How it showed.** With one of four validators down, two clocks were set back an hour under load. Nothing committed until a validator was started or restarted.

**Cause.** The stub had cut a tick from their clocks as they were before. Both [refused](../decisions/checking-blocks.md) it as early. The third had logged it, so every new term had to inherit it, and one vote is too few to back it.

**Fix.** A validator remembers how its wall clock stood to its monotonic one whenever a committed tick agreed with it, and judges ticks by the later of the two.

**Options that were reasoned and rejected.** Judging by the ledger's own last tick lets a stub lead the time ahead by steps. Remembering every reading leaves a clock that started a day ahead lenient after it is mended.
Dropping a block that two validators refuse trusts that neither has forgotten a vote for it.

**What is left.** Clocks that have been slow since their processes started, and limits that differ, still make a validator refuse. Two of those and one that is down are three faults among four.

**Tests.** `WrongClocks.TwoThatGoBackStopNothingWhileAThirdValidatorIsDown` and `OneThatWasAheadAndIsMendedTakesNoFalseTime`.

**Cost.** One more reading of the monotonic clock for each block.
