# A statement for a period stopped at 100 lines

**Found by** a model that tried the product as a bank.

**How it showed.** `statement --entries --from-time ... --to-time ...` printed 100 of 380 lines, with exit 0 and no note.

**Cause.** The default of `--limit` applied whatever the bounds were, and no limit was ever mentioned.

**Fix.** Any bound by version or time lifts the default. A limit that cuts a statement says so on standard error. The command asks for one entry more than it prints, so a list that just fits gets no note.
Where a node's history ends right at the limit it cannot tell, and gives the note.

A last line of JSON, or a field on one, would break programs that read each line as an entry. Another exit code would break those that ask for the newest few.
Dropping the default would make a plain `statement` run for hours on a busy account, and end as `pruned` wherever nodes prune.

The other lists were read for the same fault. Every gRPC page names the next one, the Python iterators follow them to the end or raise, the Go client has no statements, and `status` and `diff` already say what they leave out.

**Test.** `test_a_bounded_statement_is_whole_and_a_cut_one_says_so`.
