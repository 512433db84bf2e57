# An old vote outranked a block that was certified after permits

**Found by.** An independent model tester of clients' records.

**How it showed.** Permits gave nothing up, but the network went on in a lower term than that of a vote which
an absent validator held. After a power cut the stub preferred that vote to a certified block, and the ledger
forked.

**Cause.** A permit left the term alone.

**Fix.** Using a permit begins a new era of terms, above any that was used. See [the follower that stayed
deaf](follower-deaf-after-permits.md).

**Test.** `Permits.AVoteOfTheEraBeforeNeverOutranksALaterOne` in the simulation.
