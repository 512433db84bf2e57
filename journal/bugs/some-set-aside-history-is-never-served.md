# Some history that is set aside is never served

**Found by** the author of the [ranges](../decisions/ranges.md), and reproduced by an independent model tester of sealed history.

**How it shows.** The only keeper falls behind every peer's window. Its old versions are then `pruned` on every node, and can only be backed up.

**Cause.** The peers have pruned the accumulator's nodes that would prove those versions ancestors.

**A failed attempt.** They were first served on their own certificate, if it had the era and the validators of the newest and the node had set them aside by itself. That left out resyncs, restores, permits and changes of validators, and it [served replaced versions](a-keeper-served-versions-that-were-replaced.md).

**Fix.** Peers keep [landmarks](../decisions/landmarks.md) of what they prune, which prove the range.

**Test.** `Landmarks.HistoryIsHeldAgainThoughEveryPeerHasPrunedIt` and `test_a_keeper_that_fell_behind_every_window_serves_what_it_held`.

**A regression of the first attempt.** An independent model tester showed given-up versions being served below a gap. A range was chained by the size of its bridge alone, which backups had proved later but reads did not. The bridge is now verified (`SetAside.ABackupFollowsNoBridgeIntoAHistoryThatWasGivenUp`).

**Still open.** What follows the range's last landmark can only be backed up, and so can all of it if no peer has any, as after pruning by 0.4.0. Nothing that any member holds then tells those versions from replaced ones.
`Landmarks.NorIsHistoryUnservedIfNoPeerHasAny` is expected to fail.

Nor is a range served if damage has cost it its first version's state, though it has a later start. It would have to be divided there, which has not been tried. `SetAside.WhatFollowsItsLostFirstRecordsIsServed` is expected to fail.
