# A statement joined two histories

**Found by** an independent model tester of the clients and commands.

**How it showed.** The ledger went back while a statement was being read. It ended without an error, and showed a fall in a balance
that had only ever risen.

**Cause.** The Python client and `statement` asked for each page by its version's number alone.

**Fix.** Each page's newest header must be the parent of the oldest one on the page before, and the first page's must be the fresh read's.
A node with another is passed over. The proofs of the values already carry these headers. Comparing only the values lost: two histories
can agree on a balance.

That was not enough for the command, as an independent model tester of the fix showed. A false node replayed the proofs of given-up versions
below a true newest header, and the page passed. Each header that the command reads must now be the parent of the next above it, or be shown
by a consistency proof to lead to it. The Python client already refuses certificates of an earlier era.

**Tests.** `test_a_statement_keeps_to_one_history`, `test_the_statement_command_keeps_to_one_history` and `test_one_page_of_the_command_keeps_to_one_history`.

**Cost.** One more request for a page in which an account does not yet exist. The command makes one more for each change, unless the next version has one too.
