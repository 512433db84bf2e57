# A peer could pass a small shard's root off as an inner node

**Found by** a model's review of mending without logs, before any release.

**How it showed.** The false shape went into the remade records, which still gave their headers, so no repair replaced them. Proofs in that shard were refused as `corrupt`, a good snapshot failed its proof, large files of records did not merge, and pruning could not write a base at that version. No answer was wrong. Only a shard with at most one entry was exposed.

**Cause.** No hash covers a shape. The state root does fix the hash of a root that is called inner, but four readers compared the shape too.

**Fix.** An inner root with the empty hash is refused. The readers compare hashes, and a proof takes the shape from what it rebuilds, so a leaf that is called inner does no harm. That is as strict, since leaves and inner nodes are hashed under different tags. Refusing it would take the children of every changed root, which records do not hold.

**Tests.** `FalselyInnerRoot.*` and `LostHistory.APeerThatCallsLeavesInnerHarmsNeitherReadsNorPruning`.
