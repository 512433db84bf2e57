# `submit` paid on with nowhere to print

**Found by.** An independent model tester of the clients.

**How it showed.** With its output on a full disk, `submit` paid all 30,000 lines and printed 2,464.

**Cause.** The stream's error flag was read only at exit.

**Fix.** It is read after each request's lines, and the error says how many transactions were acknowledged.
`statement` stops likewise. The program also holds closed standard descriptors open, so that no file or socket
takes their numbers.

**Test.** `test_submit_sends_no_more_once_it_cannot_print` in `tests/e2e/test_command_output.py`.
