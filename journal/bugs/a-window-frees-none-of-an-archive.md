# A window frees none of an archive until it has passed all of it

**Found by** a model developer of the engine, while trying the testers' leads on retention. **Open.**

**How it shows.** A node has filled in its older history, and its disk is full. The operator sets a window that starts within
the archive's versions, and restarts it. Nothing is freed, and no commit can move the window on.

**Cause.** An archive is opened to be read. Pruning drops it whole, once the main stores' own floor rises.

**Attempt.** Recovery pruned the archive in place after a full disk. That freed the space, but it could drop version 0 before the
proof of the opening state had found room, and so lose that proof for good. We dropped it: a shorter window already frees the
disk, and loses only what the operator chose.

**Test.** `ArchivePruning.SoDoesOneThatStartsWithinIt` is expected to fail. The test before it shows the way round.
