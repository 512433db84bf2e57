# Holes outlasted a spell of bad reads

**Found by** an independent model tester of the map of history.

**How it showed.** Every read of one store gave a wrong bit for a few seconds. Afterwards all versions could be read, but `status` still showed holes, and a backup could name whole versions as `corrupt`. That lasted until the next repair, whose rest doubles from 30 to 960 takeover times. Release 0.4.1 did better for the logs, since it mapped no damage there. For sealed files it was the same, and those are already checked again by themselves.

**Cause.** The frames of each damage were looked for once. The repair that began at once met the same bad reads, and left the damage as beyond mending.

**Fix.** While a repair has left damage, the sealer looks for its frames again every ten seconds, in the shards' logs too. Frames that now pass the log's checks are no hole. The damage stays listed until a repair, so the rests between repairs and the checks before a discard are unchanged. Forgetting it was rejected: a node starts a repair early only when its list grows, so new damage would have waited.

A hole that was recalled from before a start, or whose frames have good checksums, still waits for a repair.

**Test.** `Holes.ThoseOfASpellOfBadReadsEndWithItAndOthersStay`.
