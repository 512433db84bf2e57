# `halt show` named the wrong signers

**Found by** an independent model tester of runbooks.

**How it showed.** After a validator was removed, the signers of an earlier halt's certificate included the halted node and a stub.

**Cause.** The votes' places were looked up among the newest members.

**Fix.** They are looked up in the list that the certificate's header names. If that is unknown, the signers are only numbered.
That broke the test of a released record, which is of other keys, so a network that has never changed still gives its founders' names.

**Test.** `test_a_halt_names_its_signers_after_the_validators_have_changed`.
