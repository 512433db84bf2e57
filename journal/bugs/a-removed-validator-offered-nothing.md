# A removed validator offered no submissions

**How it showed.** From reading, before any release, and then in the simulation. A validator that alone had granted a high term was removed. It went on serving as a follower, and each submission through it timed out.

**Cause.** A node offers nothing to a term below its own. A validator's ballot ends such a term, but a follower sends none.

**Fix.** A follower enters an epoch with the term of the change's certificate. If its key is added again, it is blank and heals.

**Test.** `Members.ARemovedValidatorForgetsItsTerm`.
