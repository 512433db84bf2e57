# Slow validators kept a quorum out of the stub's backlog

**Found by** the lead model, which ran [an earlier case](slow-links-passed-the-memory-bound.md) again on a busy machine.

**How it showed.** With three of ten links thin, 2 blocks of 25 MiB were acknowledged in 150 s, and the stub reached 258 of its 256 MiB.

**Cause,** from reading. Any link whose last large message took 2 s counted as behind, as all do on a busy machine. Such links share an eighth of the memory, which the thin ones kept full. Each block that was asked for again was also a copy of its own.

**Fix.** A validator is slow only if it takes twice as long as the fastest quorum. A slow link's message counts against that eighth before it is admitted, and equal messages are held once. The case then had 25 blocks in 49 s, and a peak of 181 MiB, in one run.

**Cost.** Slow validators get fewer large blocks from the stub, and fetch more from peers.

**Tests.** `Backlog.*`. They check the rules, and none runs the whole case.
