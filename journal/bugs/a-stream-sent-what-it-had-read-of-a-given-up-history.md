# A stream sent what it had read of a history that was given up

**Found by** a model's reading of [what readers are shown](../decisions/reads-and-failing-pins.md).

**How it showed.** Only in a unit test. A stream reads small versions in runs, ahead of the pins. If its node took another history while a slow reader held the stream up, the rest of the run was still sent.

**Cause.** Each version's parent was checked in the node's present history, but its records came from the run.

**Fix.** The run's header must be the present one. Otherwise the stream ends as `unavailable`, and its reader resumes.

**Test.** `Stream.SendsNothingThatItReadAheadOfAHistoryThatWasGivenUp`.
