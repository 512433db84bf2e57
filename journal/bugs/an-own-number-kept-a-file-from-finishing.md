# One line with its own number kept a file from finishing

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** `submit` was cut short, and the file's start was pruned. Every rerun exited as `pruned` at a line that had its own
number, and never paid the rest. Deleting the line would have changed the file's name, and paid the start again.

**Cause.** Only the file's name fixes a pruned line's content. Any other pruned line stopped the run, as a possible conflict.

**Fix.** As far as an earlier run got, such a line is printed with nulls and passed: its number is used, so it cannot run. It is
not called replayed, and the finished run exits as `pruned`, since nothing shows what used that number. Further on it still stops the run, and the
message says how much has run.

**Test.** `test_a_pruned_line_with_its_own_number_does_not_keep_a_file_from_finishing`.

**Cost.** If that line was in conflict, the rerun no longer stops there.
