# A pressed sealer let stacks outgrow its memory

**How it showed.** A model-labelled review found it by reading, before any release.

**Cause.** Under load a stack could reach 48 tables on any node. A snapshot, a proof and a chunk read all of them at once, at up to half a MiB each, and more with large values. A small node has about 4 MiB for each of those.

**Fix.** Merges wait only while reading the stack takes at most half of the sealer's memory, or 6 MiB if that is more.

**Test.** `Sealing.APressedSealerKeepsAStackWithinItsMemory`.
