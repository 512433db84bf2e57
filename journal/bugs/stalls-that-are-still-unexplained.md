# Stalls and tight bounds that are still unexplained

**Found by** a model's review of this journal. None was fixed.

| Case | What was tried |
|---|---|
| [Two large syncs](../decisions/sync-speed.md) had not ended after 110 s | Only reading. A node serves within 64 versions of the newest certificate, and a second snapshot would cost a keeper its history. So one that replays more slowly than the ledger commits waits for the load to ease. One cause of slow replay [was fixed](a-catch-up-was-slower-than-a-busy-ledger.md), and nothing shows that it was theirs |
| [Three stalls in thirteen minutes](../decisions/figures-of-0.4.0.md), and slow clean starts | Not run again, since the machine was far too busy to time anything |
| [Slow old consistency proofs](proofs-of-old-leaves-took-no-turn.md) | Not run again, for the same reason |
| [Two bounds of `WideArea`](../decisions/weakened-tests.md) | Each ran on 16 seeds. The weak hosts' p99 was 565 to 979 ms against 1 s. The bare quorum missed once, with 27 blocks a second against 28. The cause was not found, so both still run one seed |
