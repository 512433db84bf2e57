# A leaked key could rename its validator

**Found by** a model-labelled review, before any release had it.

**How it showed.** By reading. A thief of a later validator's key could sign cards under ever new names. `members propose --remove NAME` would then find nobody, and `members sign`
would refuse any proposal as misnaming the key, so the key could not be removed. It could also take the name of a validator that joined after it.

**Cause.** A later validator's name is in its card, and each newer card replaced it.

**Fix.** While a key validates, a card that changes its known name is ignored.

**Test.** `RollTest.AValidatorKeepsTheNameThatItJoinedUnder`.
