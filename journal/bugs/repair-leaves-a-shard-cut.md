# A repair left a shard cut

**Found by** an independent model tester of disks and repair.

**How it showed.** One bad bit that nobody could mend, in one shard's base, and one mendable bit in another shard's log.
The second shard was cut and never written again, and the node was stranded.

**Cause.** The first shard's error ended the repair before the step that applies the write sets to every shard that was
cut.

**Fix.** A shard that cannot be mended, and still recovers to the commit point, is left as it is while the others are
finished. The marker gets their new ends, and only then is the error returned. Damage to the state is now listed for
each store, so what is left hides nothing else.

**Test.** `OneShardIsMendedThoughAnotherCannotBe` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** None.
