# A pruned refusal hid an earlier run

**Found by** an independent model tester of the clients.

**How it showed.** A run of `submit` ended in doubt. One line's own number was then used by another sender, and pruned. The rerun said that
nothing was sent. The operator corrected that line and ran the file, the first run's request arrived, and another line was paid twice.

**Cause.** Correcting a line changes the default name. Only a conflict's message gave the `--client` that keeps it. The message for a pruned
number never did, and warned only if some line had already run.

**Fix.** Both give the name. And a refusal under `--client` no longer advises a new name for a corrected file, which "was never sent" under the old one.

**Test.** `test_a_file_that_a_pruned_number_stops_can_be_corrected`.

**Cost.** None.
