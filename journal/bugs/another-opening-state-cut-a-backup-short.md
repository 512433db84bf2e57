# Another opening state cut an interrupted backup short

**Found by** a model's reading of `backup create`, and shown in the simulator.

**How it showed.** A source had the same ledger id and keys but another opening state, and had pruned past an interrupted backup. The run exited
as `mismatch`, but had first cut that backup short.

**Cause.** Opening states were compared only when the next backup was planned, after the interrupted one had been given up.

**Fix.** They are compared before it is given up too.

**Test.** `BackupHistory.AnotherOpeningStateLeavesAnInterruptedOneAsItIs`.

**Cost.** One more request in a run that gives up a backup. With no genesis file, a source that does not prove its version 0 at that request is not compared.
