# Python refused a salted account's statement

**Found by.** Comparing what a scoped reader and an unscoped one get from each call.

**How it showed.** `statement` raised `VerificationError` for any account that was opened in a declared asset under a cover.

**Cause.** It rebuilt the stored bytes from the page's entry, which has no salt, and compared them with the proved ones.

**Fix.** It compares the two as accounts.

**Test.** `test_statements_of_a_salted_account_are_proved_down_to_the_floor` in `tests/e2e/test_scopes.py`. That also showed the command printing no line at all to a scoped caller, if its page reached a node's floor.

**Cost.** None.
