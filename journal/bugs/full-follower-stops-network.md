# One follower's full disk stopped every commit

**Found by** a model tester on real processes, in 0.3.2.

**How it showed.** Four validators kept 100 versions in 50 MiB, on volumes of 400 MiB. A follower joined whose volume was too small for the
snapshot. The validators' floors stood still, their disks filled, and nothing committed. A slow, halted or killed follower did the same.

**Cause.** A lease was bounded in time (24 hours) but not in bytes, and a full disk did not end it. Each of the follower's attempts asked for the same
chunks, and each request renewed the lease. A session also renewed for as long as it existed, even once the node had halted.

**Fix.** The pruning thread breaks leases when any store's volume is short of space or has been full. A repeated request for a chunk renews
nothing, and neither does a node that is halted, full or stuck. See [the decision](../decisions/leases.md).

**Also.** The state took a lease to stand while any export used its memo, so overlapping requests could have held the floor with no lease at all.

**Tests.** `tests/sim/leases_test.cc`, the `Leases` tests of `tests/sync/server_test.cc`, and
`Pruning.ADiskThatIsFullBreaksLeasesThoughItReportsRoom`. Four mutants take out one rule each. `tests/e2e/test_leases.py` has a real volume and a backup that died.
A model's review also ran killed, paused and halted followers, and a suspended backup, against real volumes. Each lease was broken in time, and each holder recovered.
