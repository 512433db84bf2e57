# Slow disks made the stubs take terms without end

**Found by** a model tester, who made every validator's syncs take 3 s.

**How it showed.** The term rose by about ten a second, nothing committed, and `status` blamed the stub.

**Cause.** A claim lived for 3 s, and a grant is sent only once it is synced. Each new claim needed a new sync, so none ever finished. A stub that had claimed twice in vain was no longer named
as the claimant, so the standby joined in, and each aimed 16 terms higher after a failure. A question lapsed after a second in the same way, so no term could begin over a longer round trip.

**Fix.** A validator answers a repeated claim with "still syncing". The stub waits while a quorum has granted or says that, and its `status` names the disks. It gives up after 15 s, since a disk may hang for good
where a standby reaches a quorum without it. The standby then has the first turn, and each stub's next claim waits four times as long. A question that nobody answered in time is followed by one that lives twice as long.

**A second cause** showed only then. A vote took over 10 s, so the stub took its route for broken and gave way, and the standby had the same block synced again. Ballots now say which blocks a validator has.
If a quorum has the block, the stub waits a minute.

**Wrong guess.** At first a stub whose claim had timed out claimed again at once. With syncs of 20 s that took five claims, since its own second claim let the standby in. With the standby's turn it takes three.

**Tests.** `SlowDisks.*` and `SlowLinks.*` in the simulation, which count the grants: one with syncs of 3 s, and one over a round trip of 1.5 s. On real processes with syncs of 3 s, 50 s now bring five versions and no term.
