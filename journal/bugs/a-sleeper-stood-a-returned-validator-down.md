# A sleeper stood down a validator that had left and returned

**How it showed.** From reading, before any release, and then in the simulation. `d` slept while `a` was removed and added again. When `d` woke, `a` said that another process had taken over, and stopped.

**Cause.** Those who were awake dropped `a`'s seat, so it began again from 1. `d` compared only its last list with the newest, and brought the old, higher seat back.

**Fix.** A seat is carried over only if every epoch in between lists its key.

**Test.** `Seats.ASleeperBringsBackNoneOfAKeyThatLeft`.
