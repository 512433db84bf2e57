# A table that is lost with the catalog strands history

**Found by** an independent model tester of recent fixes. 0.4.0 has it too.

**How it shows.** A stopped node loses its catalog and one table, and is restored over. The backup of what it set aside lacks the state, though the records are whole.

**Cause.** Such stores cannot open, so no mender runs, and the catalog that the discard rebuilds lists only the files that it finds. Nothing missed the table, and with that gap the shard got no start before its base went.

**Fix.** The discard makes every table that the range's records have and its catalog lacks, and then the starts.

**The same with records.** The simulation's seed 812 lost a range's first records with the catalog. Starts were tried only at its first version, so the later, whole versions lost their state. They are now written at the first version that can be proved.
An independent model tester then lost every file of records, so that the logs became a range of their own, apart from the tables that led to it. A start is now made from the tables of any part.

**Test.** `DamagedDiscard.ATableThatIsLostWithTheCatalogIsMadeAgainToo` and the two after it.
