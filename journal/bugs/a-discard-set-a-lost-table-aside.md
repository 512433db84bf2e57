# A discard set a lost table aside

**Found by** the simulation's inventory of held versions.

**How it showed.** A table was deleted from a stopped node, and a backup was restored over it. The versions that were set aside lacked their state.

**Cause.** The discard sealed, but did not first mend what the engine had just found lost.

**Fix.** It mends first.

**Test.** `DamagedDiscard.ALostTableIsMadeAgainFirst`.
