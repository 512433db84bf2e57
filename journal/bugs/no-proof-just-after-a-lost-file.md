# No transaction could be proved just after a lost file

**Found by** an independent model tester of the map of history. Release 0.4.1 has it too.

**How it showed.** The first version after a lost file of records counted as held, but `transaction --prove` on it was `corrupt`.

**Cause.** The proof carries the parent's header. That was taken from the version's own records only if the parent was pruned.

**Fix.** It is taken from there if the parent is damaged too, and checked against the hash in the child's header.

That left the oldest logged version. We guessed that its parent's header was gone, but its frame has that too. The search for a leaf's version asked for the size of the version before. If that is damaged, it now takes the size from the frame.

**Tests.** `test_the_first_version_after_the_file_can_be_proved` and `Holes.ALostFileIsNoneWhereTheLogsHaveItsVersions`.
