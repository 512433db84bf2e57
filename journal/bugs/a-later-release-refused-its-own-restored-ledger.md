# A later release refused its own restored ledger

**Found by.** Restoring a network that had lost everything but keys and a backup, after a change of protocol.

**How it showed.** Every member exited with "no member says that the ledger has left 8: start the earlier release". That release may not even read the data.

**Cause.** A start chose its program by the member's saved cards and by asking the others. A restore puts the handovers only in the data directory.

**Fix.** A program that seems too new reads the handovers there first. The other members then learn them from that node.

**Test.** `test_keys_and_a_backup_are_enough_for_the_new_program` in `tests/e2e/test_staged_upgrades.py`.

**Cost.** None.
