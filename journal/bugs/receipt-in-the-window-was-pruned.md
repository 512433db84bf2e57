# A receipt inside the retention window was called `pruned`

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** On a node that prunes, about one look-up in a few thousand for a payment in the older half of the
window got `pruned`.

**Cause.** The search read the floor once, and could stride back to it. If the floor had risen meanwhile, the error of
that sample became the answer.

**Fix.** When a sample is pruned and the floor has risen, the search goes on from the new floor.

**Test.** `Lookups.AReceiptInsideTheWindowIsFoundWhileTheFloorRises`.
