# A term that was used twice gave a wrong origin

**Found by.** An independent model tester of clients' records.

**How it showed.** After permits the network reached the term of an absent validator's old vote again. That
validator then took its old origin for the certified one, and a retry paid twice.

**Cause.** Origins are keyed by version and term, and terms were used twice.

**Fix.** Using a permit begins a new era of terms. See [the follower that stayed
deaf](follower-deaf-after-permits.md).

**Test.** `Permits.AVoteOfTheEraBeforeNeverOutranksALaterOne` in the simulation checks that the terms differ.
