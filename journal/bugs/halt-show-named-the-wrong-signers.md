# `halt show` named the wrong signers

**Found by** an independent model tester of runbooks.

**How it showed.** After a validator was removed, the signers of an earlier halt's certificate included the halted node and a stub.

**Cause.** The votes' places were looked up among the newest members.

**Fix.** They are looked up in the list that the certificate's header names.

**Test.** `test_a_halt_names_its_signers_after_the_validators_have_changed`.
