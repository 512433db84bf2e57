# A stream that resumed at the new floor said `pruned`

**Found by** reading the code.

**How it showed.** A reader resumed on a node that was behind. The node caught up, and its floor landed on the very version
that the reader wanted. The stream ended as `pruned`, though the node held that version.

**Cause.** After catching up, the stream read the version before, to check the reader's history. Only that one was gone.

**Fix.** If it is pruned, the stream goes by the wanted version, whose header names its parent. A reader of another history
still gets `mismatch`.

**Test.** `Stream.ResumesAtAFloorThatTheNodeReachedWhileCatchingUp`, which forces the order over a real engine.

**Cost.** None.
