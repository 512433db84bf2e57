# A stub kept a certificate that all had given up

**How it showed.** After a shift of the simulation's schedule, `DeadEnds.AResyncGivesUpAContradictedValidatorsCommitPointThroughAnyPowerCut` committed nothing more. All four validators served version 10, and the stub held a term at version 20.

**Cause.** Validators give up a certificate whose blocks nobody holds, and then heal again, which ends the stub's term. One of them showed the stub that certificate just before it gave it up. The stub began its next term from it,
and that term was higher than the one that the last healers had set out to close. Nothing ended it, short of a restart. No answer was wrong.

**Fix.** A validator heals again if for 3 s it hears a term that stands on a certificate that it has given up.

**Test.** `DeadEnds.AStubThatIsShownACertificateAfterAllHaveGivenItUpLosesItsTerm` delivers such a ballot late.

**A failure that only looked like it.** `test_the_ledger_goes_on_after_a_resync` once missed its 15 s on an overloaded machine, with "has come back with version 20" in the stub's log. Passing runs log that too.
The validators wait ten rounds of 1 s after the resynced node has emptied itself. That node took 5.2 s to discard and reopen, against 0.1 s on a memory disk, and the first validator gave up the certificate 9.8 s later, as the time ran out.
In ten runs each, the last term began 10.1 to 10.7 s after the reopening, and 10.4 to 11.1 s with 28d90345, so the stub's quicker claims cost nothing here. The fix above ends three more terms during that wait, without lengthening it.
