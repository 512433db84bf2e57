# A forgotten member undid going back

**Found by.** An independent model tester of the stated limits.

**How it showed.** One validator, or the stub, was left running while the others were restored with
`--go-back`. Every node then proved the payments that were given up.

**Cause.** Going back left no trace, and the highest certificate always won.

**Fix.** The restore leaves a [fence](../decisions/fences.md) in the data directory. The node ignores what lies beyond it,
and spreads it once a quorum has gone back. The forgotten member then halts.

**Test.** `test_a_forgotten_validator_does_not_undo_going_back` in `tests/e2e/test_given_up_history.py`.
`Fence/Returning.AForgottenValidatorDoesNotUndoGoingBack` in the simulation.

The first attempt let validators that were going back answer the forgotten one. The simulation showed it
healing among them, and serving for a few milliseconds before the fence reached it.
