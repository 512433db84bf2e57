# A retired validator could come back as a guest

**Found by** a model-labelled review, before any release had it.

**How it showed.** By reading. If the validator that listed a newcomer as its follower was away from its promotion until after its removal, every other validator admitted the retired certificate as a guest.

**Cause.** Only its signer updates a card of followers.

**Fix.** No such card introduces the certificate of a retired key.

**Test.** `RollTest.ARetiredValidatorIsNoGuestByAnOldListOfFollowers`.
