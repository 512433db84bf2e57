# A backlog waited a minute after a start

**How it showed.** A node with 28 million unsealed transactions was restarted, left idle, and sealed nothing for 60 s.

**Cause.** The sealer begins early only when much has been written, and counted that from the start.

**Fix.** It begins at once if the logs are long.

**Test.** `Sealing.LongLogsDoNotWaitForAnIntervalAfterAStart`.
