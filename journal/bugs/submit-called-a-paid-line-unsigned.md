# `submit --sign` failed though every line had been paid

**Found by** an independent model tester of the clients.

**How it showed.** A line was `unsigned`, and a later copy of it ran. The run exited as `denied`, and said that the number was free.

**Cause.** [The fix for ending well unsigned](signing-submit-ends-well-unsigned.md) counted lines, and not transactions.

**Fix.** A transaction counts only until a copy of it uses its number.

**Test.** `test_a_line_whose_later_copy_ran_is_not_left_unsigned`.
