# A closing was sent from a pin that had never been synced

**How it showed.** From reading, before any release, and then in the simulation. A validator was killed after it had renamed its pin, and before it had synced the folder. At its next start it sent its closing.
A power cut could then have made it forget that, against M3.1.

**Cause.** A start took whatever it read as durable. That was harmless while a pin only followed the disk.

**Fix.** A start writes the closing again before it sends it. It does the same with the handover, unless the pin's commit point is of that epoch, which shows that an earlier write held it.

**Test.** `Members.NoClosingIsSentFromAPinThatWasNeverSynced`.
