# A statement's times came from another history

**How it showed.** After going back, a false node could answer `FindVersion` from the history that was given up. A statement with `from_time` then left out changes, with no error.

**Cause.** The version found was certified, but nothing tied it to the statement's newest header.

**Fix.** The command and the Python client prove that the later of the answer's two headers leads to that one.

**Test.** `test_a_time_is_not_looked_up_in_a_history_that_was_given_up`.
