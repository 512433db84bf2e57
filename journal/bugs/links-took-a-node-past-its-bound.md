# Slow links and large replies took a node past its bound

**Found by** reading.

**Cause.** A dear block or a large read waited 5 s for the links' large messages, and then went on beside them. A reply was admitted up
to 256 MiB, whatever the node's memory, and from any number of peers at once.

**Fix.** After that wait the links that still hold a large message are ended, and their peers ask again. A reply may have half of what a block may cost, and large ones
share an eighth of the memory. One whose call times out ends its link, since it would go on filling memory that is no longer counted.

Two other ways were reasoned and dropped. Waiting for longer lets one slow follower stop a validator's commits. Refusing the node's own
read would answer `overloaded` for a submission that has run.

A review by a model found two holes. Replies were not counted beside reads and dear blocks, and now are. And a block from before
the limit was lowered could never be fetched. No receiver can tell it from a lie before it has come, so it is taken once more than a third of the validators have offered that size.

**Cost.** A link that needs over 5 s for a large message gets it through only between such blocks.

**Test.** `LinkMemory.*`, `PeerTransportTest.ASlowLinkGivesUpItsLargeMessageForABlock` and `AReplyThatIsTooLargeIsRefusedAndTheLinkGoesOn`.
