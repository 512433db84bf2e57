# Sealing fell behind for good

**Found by** an independent model tester of publicly reported faults.

**How it showed.** On two threads, at 15,000 transfers a second and with a core to spare, the logs grew for as long as the load lasted.

**Cause.** A sealer with one worker always rested, and nothing ever held commits back.

**Fix.** Once an interval the logs are compared with their shortest since the sealer last caught up. If they are longer, it stops resting. If they go on growing past 384 MiB and four segments, commits may write only nine tenths of what it frees.

**A failed attempt.** The sealer first watched its own backlog, between ranges. On a crowded machine one range took two minutes.

**Test.** `BackgroundPace.PressedWorkRestsOnlyForUrgentCommits`, `SealingBacklog.CommitsSlowDownToTheSealersRateAndStayThere`. [A smooth brake](../decisions/sealing-pipeline.md) has since replaced this one.

**Cost.** A run of blocks may wait 0.2 s. That bound keeps the wait from passing for a stall, so the largest blocks may still outrun a starved sealer. Neither that nor the effect on the peak rate was measured.
