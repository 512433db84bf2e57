# A downgrade to 0.3.1 leaves a claim that admits an older copy

**Found by** the design of [stamps](../decisions/stamps.md).

**How it shows.** A directory is copied under 0.3.2, commits under 0.3.1, and has the copy written over its files. The upgrade then cuts its outside stores back to the copy.

**Cause.** 0.3.1 does not raise the claim that 0.3.2 left, so its commits have the very bytes of a crash's leftovers.

**Fix.** A claim is only a lower bound, so no tail is cut on its word. Comparing the tail with the inner stores' was rejected: the copy may itself have been taken after a crash.

**Test.** `Stamp.ACopyThatIsWrittenOverADowngradedDirectoryIsRefused`, and `test_a_tail_that_0_3_1_may_have_committed_is_not_cut`.

**Cost.** A node that 0.3.2 left with uncommitted versions in an outside store no longer upgrades by itself, as 0.4.0 promised. It needs one `adopt`.
