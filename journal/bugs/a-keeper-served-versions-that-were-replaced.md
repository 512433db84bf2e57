# A keeper served versions that were replaced

**Found by** an independent model tester of recent fixes. It came with [an earlier fix](some-set-aside-history-is-never-served.md), and no release has it.

**How it showed.** The validators were put back to old images with their pins, and pruned past a keeper that was down. It took a snapshot, and then served the replaced versions with proofs.

**Cause.** It took two certificates of one era and one set of validators for proof of one history. A putting back begins no era.

**Fix.** Nothing is served without a proof against the present history. Nodes that prune keep [landmarks](../decisions/landmarks.md), which prove the versions before the fork and no others.

**A wrong guess.** Proofs for pruned versions had been rejected as having no bound. They need not be of every version.

**Test.** `test_versions_that_an_old_image_replaced_are_not_served`, `Landmarks.OnlyTheVersionsBeforeAForkAreServed` and `Landmarks.ThoseOfAHistoryThatWasGivenUpProveNothing`.
