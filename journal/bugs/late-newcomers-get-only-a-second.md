# Machines that were put back give a newcomer only a second

**Found by** an independent model tester of recent fixes.

**How it showed.** Founders that are put back with their pins wait 2 s for each other, but 1 s for a validator that they do not know. If it is later, they commit over its versions, and then halt.

**Cause.** The wait for unknown callers is 1 s.

**Fix.** It is 2.4 s: the 2 s that known members get, the time between two calls, and as long again for the call. With 2 s alone, a model with time still lost the race (`kListensForCall`).

**Cost.** A network that stands still, or a lone validator, starts 1.4 s later than with the shorter wait.

**Tests.** `test_late_newcomer.py`, and `CallerModel`.
