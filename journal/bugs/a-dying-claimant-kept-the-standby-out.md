# A stub that died during each claim kept the standby out

**Found by** an independent model tester who checked a record of clients' requests. It came with
[the fix for distant stubs](crash-loop-starves-distant-stub.md), and was in no release.

**How it showed.** The stubs were 300 ms away. One was killed after each of its claims had arrived, and was started again at once.
Nothing committed for as long as that lasted, although the standby was sound.

**Cause.** A validator named the stub that was claiming for 2 s after each claim, however many had failed, and that keeps standbys back.

**Fix.** A stub that claims twice in a row with no bulletin between is not named until some term has begun. Only the latest such stub
is remembered, so of two that contend, one is always named.

**Failed attempt.** That alone was not enough. Both stubs then claimed at once, and the dying one's term was always the higher. So a
validator goes on naming the rival whose claim such a stub has ended, and the rival wins at its next try.

**Test.** `DistantStub.OneThatDiesDuringEachClaimDoesNotKeepTheStandbyOut` in the simulation.

**Cost.** A standby may end a sound stub's second claim, and then takes the term itself.
