# An unwritable pin stopped a change halfway

**How it showed.** From reading, before any release, and then in the simulation. A change was ordered although a leaver that had to close, or a newcomer that the quorum needed, could not write its pin. Nothing committed until that was mended.

**Cause.** The stub asked only the new list, and a follower had never tried to write a pin.

**Fix.** The stub also needs a quorum of the present validators with working pins. A follower writes its pin when it is asked, and is ready if that has not failed by the next question.
Our first fix waited for success, which refused a newcomer whose disk was only slow.

**Tests.** `Members.AChangeIsRefusedIfTooFewCouldCloseTheEpoch` and `Members.AChangeIsRefusedIfItNeedsANewcomerThatCannotWriteItsPin`.
