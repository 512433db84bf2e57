# Landmarks kept an anchor that had been given up

**Found by** a model-made fuzzer of resyncs and restores, in one of 80 runs on real processes.

**How it showed.** The network went back, and the only node that kept all history then lost its markers and was resynced. Two whole ranges stayed set aside.
`status` said that version 1219 was above the commit point, which was 1091.

**Cause.** A peer's [landmarks](../decisions/landmarks.md) lead to the version that was its newest when it last pruned. It moved them to the version that a node asked for only if it held that one, and otherwise sent them as they were.
After a going back, nobody has that anchor. Its next pruning would have put that right, but an idle ledger never prunes.

**Fix.** A peer whose anchor has been given up moves its landmarks to its own floor before it sends them.

**Test.** `Landmarks.TheyNeedNoPruningAfterAGoingBack`, before and after the ledger has passed the old anchor's number.
