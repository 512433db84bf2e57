# A retry's search for its originals never ended

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** Payments under many client names had each made a version. One submission that repeated them all was never
answered within a short deadline. Its error said that no quorum had confirmed it, which was false. Nothing ran twice or was lost.

**Cause.** A duplicate is answered with its original's receipt, and each version that holds an original takes a search. The node
dropped what it had found when the call expired, so every retry began again.

**Fix.** A node keeps the findings of a search that takes more than one step, or that outlives its call, under the hash of the
transactions. A retry goes on from them if the node still holds the header that they were made under, so those of a history that was
given up are never used. A call that expires during a lookup says so.

| One validator, 12,000 such versions, data in memory | 0.3.1 | Now |
|---|---|---|
| Deadline of 0.3 s | No answer in 68 attempts | Answered at the 11th |
| Deadline of 1 s | No answer in 22 attempts | Answered at the 4th |

**Failed attempt.** The first draft looked for earlier findings only after its own first step, so a deadline shorter than one step
would have made no progress.

**Test.** `Lookups.RetriesFinishASearchForOriginalsThatIsTooLongForOne` and `Lookups.ARetryGetsAnOriginalThatWasFoundAfterTheDeadline`
in the simulation. `KeptOriginals.*` checks the history and the bounds.

**Cost.** Up to about 4 MB, for the latest 1,024 searches and 200,000 receipts. Beyond that the oldest search starts again.
