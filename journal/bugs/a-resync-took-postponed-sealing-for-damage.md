# A resync took postponed sealing for damage

**Found by** a developer, in the log of a test that had hung: a resync warned that it "may cost versions 0 to 102", though nothing was damaged. An independent model tester of history found it too, and two more cases.

**How it showed.** A node was resynced within a minute of committing a very large block. If that was its first version, the resync deleted the version's records and the state before it. With `--last-copy` they could have been the only copy. If it was a later one, the resync was refused as "interrupted".

The tester saw the refusal halt a node as `recurring_fault`, and strand one that had been away. On a full disk, `retain_size` took the postponed sealing for the end of what sealing could free, and pruned history that fitted.

The hang followed from that. The node fetched the lost versions again, and then the marks that the rest lacked. The test held the creation of sealed files just then, and `history drop` waits for the filler's last write to return.

**Cause.** The sealer puts off a large version for one interval, to leave the memory to commits, and reports no error. It did so during a discard too. The next step found no file for the floor, which is damage to a reader, and a discard goes on after damage. A disk with no room to seal anything took the same path, and lost nothing only because the next write failed as well.

**Fix.** No commits come during a discard, or while a full disk is being freed, so the sealer then borrows at once. On a full disk it does so only for versions whose logs can then go.

**Failed attempts.** The first fix left out the full disk. The second sealed every large version there. A model tester of that fix found that it spent the last room on versions that the logs keep, and the disk then stayed full until a restart. If sealing ends without an error and leaves a version unsealed, the discard fails as interrupted or as `disk_full`, whatever the later steps say.

**Tests.** `Discard.ALargeVersionThatHasJustBeenCommittedIsKept`, `Retention.ASizeOnAFullDiskDoesNotPutOffSealingALargeVersion`, `Retention.AFullDiskIsNotSpentOnSealingALargeVersionThatTheLogsKeep` and `Discard.ADiskWithNoRoomToSealAnythingIsNotTakenForDamage`. With each creation slowed by 200 ms, the set-up of `test_the_cache_gives_way_to_a_large_block_of_older_history` hung before the fix, with the filler in `FetchMissingMarks`, and ended after it.

**Wrong guess.** That the drop waited for the sealer. It waits only for the filler, as it must: that may be publishing the range that is to go.

**Cost.** A resync waits for the memory to seal a large version. A model tester filled 420 MB with blocks of 5 MiB under a size: the disk was full 46 times in 126 blocks and kept every version, where it had been full 3 times and pruned. That is part of [a known issue](a-window-kept-a-small-disk-full.md).
