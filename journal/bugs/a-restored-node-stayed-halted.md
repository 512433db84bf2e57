# A restored node stayed halted

**Found by** an independent model tester of the operator's tools.

**How it showed.** After the runbook's restore, a lone node verified whole and started halted, with the old message.

**Cause.** The restore left the halt record of the data that it had replaced.

**Fix.** It removes the record if the reason is `damaged`. Other halts are evidence, and stay.

**Test.** `test_keeping_history.py::test_a_restore_lifts_a_halt_for_damage`.
