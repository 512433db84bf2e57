# A node said that a payment had run, when only its number was used

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** A number from below the history floor was sent with other content. The error said "transaction 0 ran".

**Cause and fix.** The node knows only that the number was used, and the message now says that.

**Test.** `Replica.ARetryWhoseOriginalIsPrunedIsRefusedAndNotCalledADuplicate`.
