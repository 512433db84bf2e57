# A replaced key left a refusal unsettled

**How it showed.** A refused, signed submission whose key was then replaced stayed in doubt for good, and blocked its Python client.

**Cause.** Giving it up needs signed writes of nothing. Once the client knew that it could not sign, it stopped before looking at the cover's expiry.

**Fix.** The read that shows the new owner also shows whether the cover has expired unused, which ends the submission.

**Test.** `test_a_refused_batch_whose_key_was_replaced_is_given_up_once_it_expires`.
