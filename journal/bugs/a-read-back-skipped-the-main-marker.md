# A read-back called a node whole that had lost its marker

**Found by** reading, as a lead from [the same bug in archives](a-read-back-skipped-an-archives-marker.md).

**How it showed.** Both copies of the overall marker went bad under an idle engine. Its read-back was whole, which lets
the only other keeper be resynced, and its next start failed as `corrupt`.

**Cause.** Only a commit wrote the marker, and nothing read it while the engine ran.

**Fix.** Each pass of the scrub ends by reading both copies, and writes them again from memory unless both hold the marker. A marker
that cannot be read fails the read-back.

**Tests.** `ReadBack.AWholeOneLeavesBothCopiesOfTheMarkerWhole` and `AMarkerThatCannotBeReadFailsIt`.

**Cost.** A commit may wait for two small reads, once in a pass.
