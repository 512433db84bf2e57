# A lost file waited for room for the whole state

**Found by** a model tester of large ledgers.

**How it showed.** On a disk that was 60% full, a follower never fetched a lost file of 24 KB, though its peer had it.

**Cause.** Mending used the margin of filling in history, which leaves the state room to double. But a file that is put back takes only the space that it had.

**Fix.** Mending leaves a tenth of the space, or the state's size if that is less. It keeps some margin because the files of a lost cold volume come back to the node's own disk first.

**Test.** `Holes.ALostFileIsFetchedWithLessRoomThanTheStateTakes`.
