# Dear blocks that arrive while another commits (open)

**Found by.** A test in CI, where three nodes each sent near-limit blocks at once, and a validator was killed by its control
group now and then.

**How it shows.** A 512 MiB validator with one slow store and a submission of 64 MiB on its way in reaches about 600 MiB as
further blocks of 64 MiB come.

**Cause.** By heap profiles at the peak, a block of 64 MiB is held about five times while it commits: as itself, as write
sets, and in three frames. A validator also copies it for its vote log. Beside that a node may hold a submission of its own,
the messages that it passes on, the next blocks in its chain, and one more twice over while it is decoded. In that test a
node also read whole earlier versions, to look for its own block.

**What was fixed.** Those reads, parsing and serving history now take turns with the commit, and freed pages go back sooner
([the design](../decisions/headroom.md)). The three nodes then peaked between 402 and 489 MiB in four runs on a busy machine, which is no
clear margin. So that test is not in the suite.

**What is left.** Blocks from peers do not borrow. Throwing them away during a dear commit was considered and not built: each
is then asked for again, and the peer encodes another copy in the middle of its own commit. A node should instead stop
asking, answering and keeping large blocks while its loan is out, and fetch them in turn afterwards.

**Test.** `test_dear_blocks_that_arrive_during_a_slow_commit_stay_within_the_bound` in `tests/e2e/test_block_limit.py`, which
is expected to fail.
