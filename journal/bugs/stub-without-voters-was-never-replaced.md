# A stub whose validators could not all vote was never replaced

**Found by** an independent model tester of agreement.

**How it showed.** One of four validators had a full disk, and another had lost its link to the ordering stub. Three
sound validators and the standby were linked, and nothing committed.

**Cause.** The validator with the full disk still sent ballots, so the stub heard a quorum and saw no reason to appeal.

**Fix.** Ballots and answers say whether their sender can vote. A stub appeals unless it hears a quorum that can, and a
standby takes over only if it hears one. Appealing whenever votes are late was rejected: on a network that is merely
slow, the stubs would trade terms.

**Test.** `CutOff.AStubWhoseQuorumNeedsAValidatorThatCannotVoteIsReplacedWithinTwoSeconds`, and
`CutOff.AStubKeepsItsTermWhileNoQuorumCanVoteAnywhere` for the other direction.

**Cost.** One byte in each ballot and answer.
