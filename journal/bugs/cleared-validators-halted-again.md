# Validators that a dead run had halted halted again at each clear

**Found by** an independent model tester of pins.

**How it showed.** A running node with a longer, dead history halted the ledger's own validators. It was emptied, as the runbook said, but each `halt clear` ended in a new halt at once.

**Cause.** By reading, the dead certificate and its blocks stayed in the memory of nodes and stubs, which handed them to whoever was cleared.

**Fix.** The runbook was wrong. It now has every member stopped before the halts are cleared. A clear that made only its own node forget would not do, since the others still hold the certificate.

**Test.** `test_it_goes_on_after_the_dead_run_has_halted_its_own_validators` follows the runbook.
