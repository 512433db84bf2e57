# A statement's bounds were misread

**Found by** an independent model tester of the commands' reports.

**How it showed.** With a bound in microseconds, a payment was on the statements of two periods. `--to-time 20270110` gave an empty statement and exited 0.

**Cause.** The command rounded a start down, and read any number as milliseconds.

**Fix.** A start is rounded up. A period within one millisecond is empty, in Python too, where it was refused. Statements and `version-at` refuse a number that has the size of seconds or of a date. `sign --expires` still takes one, since `replay` has such times.

**Test.** `test_adjoining_periods_share_no_line_and_skip_none`.
