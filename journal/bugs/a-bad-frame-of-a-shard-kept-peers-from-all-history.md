# A bad frame of a shard kept peers from all history

**Found by** the author of [the map](../decisions/one-map-of-history.md), by reading. A model tester then reproduced it.

**How it showed.** A shard's log had two bad frames that no repair had mended, which lasts only if their write sets are lost too. A new peer copied nothing below its snapshot.
And the node counted the unsealed versions below those frames as held, though their state could not be read.

**Cause.** Records that are still in the logs are sent with every shard's root, so those two versions could not be sent. The next could not either, since its reply began with its parent's roots.
The map offered the whole span, and the filler tried nothing else. It also took the lost state to be only that of the frames' own versions, but an old value is reached through its key's later writes.

**Fix.** A reply does without the parent's roots if they are damaged, as it already did at the start of the logs. If a span with lost state fails, the filler tries each side of that state.
The map counts the loss from the first unsealed version.

**A wrong guess.** The first test expected the peer to get every version but those two. Version 0 then proved unreadable on the holder itself, and so did the version just above the frames.

**Still open.** A value that such a frame holds is lost until it is replaced, and the map does not know for how long. Those versions count as held, and reads of that value are refused.
The node is `damaged` meanwhile, so no discard relies on it. `Holes.OneOfTheStateReachesAsFarAsItsValuesLast` is expected to fail.

**Test.** `Holes.APeerCopiesWhatIsWholeAroundOneInAShardsLog` and `Holes.ABadFrameOfTheStateLeavesItsRecordsReadable`.
