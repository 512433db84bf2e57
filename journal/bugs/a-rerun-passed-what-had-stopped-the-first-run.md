# A rerun passed what had stopped the first run

**Found by** an independent model tester of the clients.

**How it showed.** A file's first line had no number, and the next ones had their own, which other payments had used long ago. The first run paid the first line
and stopped as `pruned`. The second passed those lines, and paid the last.

**Cause.** A rerun takes the pruned lines after one that has run for an earlier run's work. That run may have stopped at them.

**Fix.** Before it sends anything, a run looks up each client's lowest own number in the part that no run has reached. If that is used and pruned, it sends nothing.

**Option that lost.** Passing only lines before a later unnumbered one that ran: an interrupted file could then never finish.

**Test.** `test_no_rerun_passes_a_pruned_number_that_stopped_the_first_run`.

**Cost.** One more pass over the file, and a read of those clients' sequences. A conflict that a run reported, and that is pruned before a rerun, is still passed,
since nothing is left that shows it. That rerun pays nobody twice, and exits as `pruned`. It is a known issue, shown by
`test_no_rerun_passes_a_conflict_that_stopped_the_first_run`. Refusing a file in conflict before any of it is sent would end it, but then no line says `conflict`.
