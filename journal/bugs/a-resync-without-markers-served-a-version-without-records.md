# A resync without markers served a version without its records

**Found by** the model-based test, in one of about forty reruns of a seed of CI. The second half was found by reading the cause of the first.

**How it showed.** A node that had been restored at version 206 pruned past it, lost both markers and was resynced. It then listed its history from 206 again, and answered "version 206 was restored without its records". In the second half the node had never pruned, and the floor's records were lost.

**Cause.**

- Records that begin at 207 may follow a floor of 206, or may have outlasted it. The guess was always 206, whose state the bases still had.
- The sealer writes the floor's own records only when the logs are about to lose them. A discard of stores that cannot open sealed them for a range that it began itself, but not for one that the sealer had begun.

That the first of these caused that episode was never proved. [Another cause](a-duplicate-took-a-floors-records-with-it.md) gives the same message, and did so in later runs of the same seed.

**Fix.** The guess leaves out the version before the oldest records if the landmarks show that retention had passed it, and no other range has its records. The discard seals the floor's records from the logs whenever its range lacks them.

**Weighed.** Always leaving that version out would cost an embedder a floor that it restored without records. Excusing the version in the model would hide that a node lists what it cannot stream.

**Tests.** `LostFloor.AVersionWhoseRecordsWerePrunedDoesNotComeBack`, `LostFloor.AFloorWhoseRecordsAreOnlyLoggedKeepsThem`. Both fail without the fix.

**Cost.** If the landmarks are lost too, the pruned version's state still comes back, and reads of its records are refused as `pruned`. Landmarks may be those of an earlier range. So an embedder that pruned, went back to a floor without records and then lost both markers no longer reads that one version.
