# Many statements starved each other

**Found by** a model tester.

**How it showed.** 200 readers of statements got a seventh as many lines from a node as 8 did.

**Cause.** A page is read in lots, and each lot queued again for one of a few turns at the stores. All of a read's waits share 5 s. In a
long queue a page got its first lot or two, ran out of patience before the next, and was thrown away.

**Fix.** A page takes one turn, for all its lots. So it is refused before it begins or not at all. If another read waits, the page ends with the lot
in which it passes 250 ms.

**Options that lost.** Returning the lots that were read gives pages of eight lines under load, each with a read that is thrown away.
Letting a begun page go first does not help one that has used up its patience in getting there.
At first only the old limits ended a page. A model's review showed that with reads of 3 ms, eight readers then kept every turn for over 5 s, and a proof was refused.

The same review timed a page with a deadline of 1.9 s at 1.67 s, before this change and after it. Its second lot was dearer than its first, and one more change is read to find the next page.
So pages now end after a quarter of the caller's time, and not a third.

**Test.** `test_a_crowd_of_statements_is_refused_before_its_reads_and_not_after` counts disk reads for each page delivered.
`test_long_statements_make_way_for_a_proof` covers the other reads.
