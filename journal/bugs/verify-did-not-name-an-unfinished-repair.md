# verify did not name an unfinished repair

**Found by** an independent model tester of the engine's files.

**How it showed.** A node was stopped during a repair, and `verify` then only called a store behind.

**Cause.** It ignored the marker's note of the repair.

**Fix.** Its verdict now starts by saying that a repair is unfinished, and that the next start takes it up.

**Test.** `test_verify_names_a_repair_that_is_unfinished` in `tests/e2e/test_mending.py`.

The node still logged "stopped cleanly". It now reads the same note once it has closed, and warns instead (`test_stop_during_repair.py`).
