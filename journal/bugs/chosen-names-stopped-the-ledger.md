# Chosen names stopped every validator

**Found by** an independent model tester of the settlement rules.

**How it showed.** One unsigned `write` of 4 MB, well within the limit on a block, held every validator for minutes. Its 122,500 prefixes had one hash. Assets did the same. It was new in 0.4.0.

**Cause.** A block's prefixes, owners and assets were kept in the standard library's hash tables, whose seed is fixed.

**Fix.** They are kept in sorted containers, which no choice of names makes slow. A keyed hash would have needed a secret in each process, and would have made a plan's order differ between runs.
Two tables of tree positions, which a submitter can steer only by a costly search, are sorted too.

The rest of the tree was searched. One hash table is left in a node, and its keys are file descriptors. `LongAssets` hashes names into counters with no chains, and only for `replay`, so a collision there costs no time.

**Test.** `ChosenNames.CostNoMoreAsPrefixes` and `ChosenNames.CostNoMoreAsAssets`.

**Cost.** A look-up grows with the logarithm of a block's distinct prefixes or assets. It was not measured.
