# Machines that were put back give a newcomer only a second

**Found by** an independent model tester of recent fixes.

**How it showed.** Founders that are put back with their pins wait 2 s for each other, but 1 s for a validator that they do not know. If it is later, they commit over its versions, and then halt.

**Cause.** The wait for unknown callers is 1 s.

**Fix.** None has been tried. It is a known issue.

**Test.** `test_late_newcomer.py`, which is expected to fail.
