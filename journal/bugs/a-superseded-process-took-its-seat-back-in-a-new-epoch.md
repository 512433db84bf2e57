# A superseded process took its seat back in a new epoch

**How it showed.** A model-labelled review found it by reading, before any release, and the simulation reproduced it. `a'` is cut off and superseded, `a` restarts, and the validators change.
`a'` then learns the handover and takes a new seat, which stands `a` down. With a lagging `d` and an emptied `c`, it let a stub win a term without an acknowledged version, which is the start of a fork.

**Cause.** A process stands down for a seat that does not name it only if it has healed (A12.4). Entering an epoch makes it unhealed, so it behaved like one that had just started.
The tests of M5.2 and M8.3 could not see it: their second process had no folder for its pin, and so never finished entering.

**Fix.** A process that healed with its seat keeps that standing until it has healed in the new epoch. One that had not healed takes a new seat, as after any other restart of its rounds.

**Test.** `SecondProcess.TheEarlierOneStandsDownThoughItHasEnteredAnEpochSince`. The second process now has its folder.
