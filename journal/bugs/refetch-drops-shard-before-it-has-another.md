# A repair dropped a shard before it had another

**Found by** an independent model tester of the core.

**How it showed.** A repair deleted a working shard once a peer had sent its first part. The peer then died, and the
node was out of service.

**Cause.** See [a repair destroyed a working state](repair-destroys-working-state.md).

**Fix.** The new base is written beside the old one.

**Test.** `AShardOutlastsPeersThatGoWhileItIsFetchedAndDoesNotStopPruning` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** Room for a second base of one shard.
