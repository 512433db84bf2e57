# A table that is lost with the catalog strands history

**Found by** an independent model tester of recent fixes. 0.4.0 has it too.

**How it shows.** A stopped node loses its catalog and one table, and is restored over. The backup of what it set aside lacks the state, though the records are whole.

**Cause.** It has not been traced. The rebuilt catalog may not list the table, and then nothing would make it again.

**Fix.** None has been tried. It is a known issue.

**Test.** `DamagedDiscard.ATableThatIsLostWithTheCatalogIsMadeAgainToo`, which is expected to fail.
