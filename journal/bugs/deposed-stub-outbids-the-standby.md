# A deposed stub outbid the standby that was taking over

**How it showed.** Two tests in `tests/sim/cut_off_test.cc` began to fail when healers' questions to followers changed the simulation's random
delays. A takeover took 3.3 s where 2 s is promised.

**Cause.** The standby's claim ended the old stub's term, and the old stub at once asked whether another stub lives. Validators named a
claimant only if they heard no live stub, and they still heard the asker. So it claimed a higher term, which it could not win, and the standby deferred to it for 2 s.

**Fix.** An answer names the claimant also when the only live stub is the asker, for two heartbeats after the claim. Doing so for the usual 2 s
failed `Agreement.Gap40`, in which the claimant dies and commits must resume within half a second.

**Tests.** `CutOff.AStubWhoseQuorumNeedsAValidatorThatCannotVoteIsReplacedWithinTwoSeconds` and `CutOff.AStandbyWhoseClaimWasLostStillHeedsAppeals`.
