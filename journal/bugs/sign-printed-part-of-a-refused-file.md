# `sign` printed part of a file that it refused

**Found by** an independent model tester, as a lead from reading. It was then shown on real processes.

**How it showed.** `sign | submit` paid the lines before a badly numbered one, and the pipeline exited 0.

**Cause.** `sign` printed each line as it signed it.

**Fix.** It first signs and checks every line with nothing printed.

**Cost.** Each line is signed twice.

**Test.** `test_sign_prints_no_line_of_a_file_that_it_refuses`.
