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

Up to 0.4.1, nor was a range served if damage had cost it its first version's state, though it had a later start. [That is now fixed](damage-kept-whole-history-set-aside.md), which supersedes the rest of this entry.

**An attempt at that, which was withdrawn.** Once the range was proved, it was divided at its first whole state: the earlier files became a range of their own, and the rest got new snapshots and was adopted. That served versions 4 to 8 of the test rightly, a later fill joined both parts, and 93 nearby tests passed.
But the version at the division was then held without its records. By reading, a table that spans the division stayed with the later part, so the earlier one could no longer be served if a peer gave its start after all. Making that table again needs the very records that may be lost.
It also moved the last copy of some history, and neither the simulation nor a tester had tried it. Those versions can still be backed up, so we kept the old behaviour.
