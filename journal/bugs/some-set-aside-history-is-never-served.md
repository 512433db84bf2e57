# Some history that is set aside is never served

**Found by** the author of the [ranges](../decisions/ranges.md), and reproduced by an independent model tester of sealed history.

**How it shows.** The only keeper falls behind every peer's window. Its old versions are then `pruned` on every node, and can only be backed up.

**Cause.** The peers have pruned the accumulator's nodes that would prove those versions ancestors.

**Fix.** If the node set them aside by itself, and their certificate has the era and the validators of its newest, they are served as an [annex](../decisions/annexes.md), and proved against that certificate.

**Test.** `SetAside.ItIsServedAgainThoughEveryPeerHasPrunedItsLastVersion`, `SetAside.NotIfItMayBeOfAnotherHistory`, and `test_a_keeper_that_fell_behind_every_window_serves_what_it_held`.

**A regression.** An independent model tester showed given-up versions being served below a gap. A range was chained by the size of its bridge alone, which backups had proved later but reads did not. The bridge is now verified (`SetAside.NorIfItsBridgeLedIntoAHistoryThatWasGivenUp`).

**Still open.** If a quorum is put back to old images with their pins, no era begins. A keeper that sleeps through that and past every window then serves the replaced versions, as it did while stranded. The fix brought this wrong answer in, since 0.4.0 refused those versions once it had its snapshot.
No rule at the keeper can end it. Its own disk is the same in both cases, terms are used again after a putting back, and the frontier's hashes cover versions that nobody has any more. Only peers that kept a proof for the versions that they prune could tell, and that has not been built.
The fix stays, because the old bug took only an absence and left the last copy unserved, while this one needs faults beyond the limits, which already take back acknowledged payments.
`test_versions_that_an_old_image_replaced_are_not_served` is expected to fail.

An operator's resync or restore may follow a fork within one era, and 0.4.0 did not note why it set history aside. Those ranges, and any from before a permit or a change of validators, can still only be backed up.
`SetAside.NorDoesAnOperatorsResyncKeepItFromBeingServed` is expected to fail.
