# A new term made validators reopen their stores

**How it showed.** With 9 of 30 real validators returning, commits paused for 2.3 s after the stub had its new term. One of the 21 others had logged a recovery, though it never stopped.

**Cause.** The term ended with blocks on their way. The quickest quorum, which included validators that had just started, had not logged the last, so the stub cut another in its place.
A validator outside that quorum had executed it, and rolled its stores back. A bare quorum had to wait for that.

**Fix.** A stub that wins the next term goes on with the blocks that it had sent in shards, as far as they extend what it inherits. It also no longer fetches those from validators. A change of stub can still cost such a rollback.

**Test.** `Coded.ANewTermGoesOnWithABlockThatItsQuorumNeverSaw`.
