# A damaged base cost a resync all its history

**Found by** an independent model tester of operators' tools.

**How it showed.** After one wrong bit in a base, and `resync --last-copy`, no version that was set aside could be backed up, though most had been whole.

**Cause.** A shard's starting snapshot was tried only at the floor, and the pages that could give a later one were then deleted.

**Fix.** A search finds the first version at which the shard can be exported, and that is kept as its start.

**Test.** `DamagedDiscard.AShardWhoseBaseIsDamagedStartsLater`.

**Cost.** The shard is read once for each halving of the range. Such a range is served only if a peer can give the true start, and otherwise [can only be backed up](some-set-aside-history-is-never-served.md). That is superseded: it is now [served from its later start](damage-kept-whole-history-set-aside.md).
