# A stub kept a certificate that all had given up

**How it showed.** After a shift of the simulation's schedule, `DeadEnds.AResyncGivesUpAContradictedValidatorsCommitPointThroughAnyPowerCut` committed nothing more. All four validators served version 10, and the stub held a term at version 20.

**Cause.** Validators give up a certificate whose blocks nobody holds, and then heal again, which ends the stub's term. One of them showed the stub that certificate just before it gave it up. The stub began its next term from it,
and that term was higher than the one that the last healers had set out to close. Nothing ended it, short of a restart. No answer was wrong.

**Fix.** A validator heals again if for 3 s it hears a term that stands on a certificate that it has given up.

**Test.** `DeadEnds.AStubThatIsShownACertificateAfterAllHaveGivenItUpLosesItsTerm` delivers such a ballot late.
