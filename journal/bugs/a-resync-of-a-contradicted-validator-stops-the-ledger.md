# A resync of a contradicted validator leaves the ledger stopped

**Found by** an independent model tester of recent fixes.

**How it showed.** The others go on waiting for its longer run.

**Cause.** Not traced. The resynced process seems to show the dead certificate again. In a related race, which no test forces, the last node to give that certificate up never does.

**Fix.** None has been tried. It is a known issue.

**Test.** `test_contradicted_variants.py`, which is expected to fail.
