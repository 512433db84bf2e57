# An old archive stopped every backup

**Found by** an independent model tester of the fixes to archives. No release has it.

**How it showed.** `backup create` exited as `pruned` on a node that had synced under 0.2.0, and had yet to import its archive.

**Cause.** Once archives were passed on, such a node offered version 0. But it proved that version only from a file that 0.2.0 never wrote.

**Fix.** Without that file, a version 0 that can be read is proved like any other.

**Test.** `test_a_backup_needs_no_proof_of_the_opening_beside_it`.

**Cost.** None.
