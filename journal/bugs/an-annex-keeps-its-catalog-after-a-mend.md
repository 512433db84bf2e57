# An annex keeps its catalog after a mend

**Found by** an independent model tester of recent fixes.

**How it shows.** A table that is set aside is made again, and `status` is clean, but reads of its shard fail as `corrupt` until a restart.

**Cause.** The [annex](../decisions/annexes.md) read the catalog once, and nothing opens it again.

**Fix.** None has been tried. It is a known issue.

**Test.** `SetAside.ATableThatIsMadeAgainIsServedAtOnce`, which is expected to fail.
