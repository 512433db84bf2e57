# Offers were sent again over reliable links

**How it showed.** Among 120 real validators the stub received 146 MB/s to order 16, and what it ordered had waited 4 s, for clients that gave up after 2.
In simulation, `WideArea.WhatTheLinksCannotTakeIsRefused` had a later p99 of 414 to 1,014 ms over twelve seeds, against a limit of 1,000.

**Cause.** There were two.

- Each node could offer 4 MiB, and the stub's queue holds 64. A full stub dropped offers, and whenever a block made room, it asked every node for all of its own again.
- A node recalls every 100 ms, and took the answer to an earlier recall for that to its last. Once the way there and back took longer, offers still on their way looked lost. Every offer then went twice, on the very links that were full.

**Fix.** A node offers only its share of two windows, or what the stub has lately placed for it. The rest waits at the node, which refuses what would come too late. A full stub asks one node again for each block.
A recall says how many offers went before it. [The figures](../decisions/coded-broadcast-on-separate-machines.md#overload-multiplied-itself) have the options.

**Tests.** `Backlog.WaitsAtItsNodeWhichRefusesWhatWouldComeTooLate`, `Intake.AsksOnlyForWhatIsMissingAndOneStreamForEachBlock`, and a new bound on the bytes offered in the test above.
