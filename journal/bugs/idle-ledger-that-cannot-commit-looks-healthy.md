# An idle ledger that could not commit looked healthy

**How it showed.** By reading, and then in the simulation. With the ballots of two of four validators lost, no node showed a stall until somebody submitted.

**Cause.** Any bulletin counted as health, and a stub keeps its term while a quorum answers its questions.

**Fix.** A bulletin says whether a quorum that can vote has reported in its term. Ten seconds with neither that nor a commit is a stall, and so are ten in which nothing commits and an offer gets no place. Stubs export the same as `blocked_seconds`, for when no node serves.

**Tests.** `Stall.AnIdleLedgerWithTooFewValidatorsThatCanVoteIsOne` and `Stall.SubmissionsThatNeverReachTheStubAreOne`.
