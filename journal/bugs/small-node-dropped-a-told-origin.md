# A small node threw away the origin that it had asked for

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** A follower with less memory than its validator answered a whole block's retry with `no validator can
say`, though the validator had said.

**Cause.** The answer went into a full table, which forgets its oldest version first. That was the one just learned.

**Fix.** An answer is also handed straight to the submissions that wait for it.

**Test.** `Lookups.ANodeWithNoRoomForAnOriginStillUsesWhatAValidatorTellsIt`.
