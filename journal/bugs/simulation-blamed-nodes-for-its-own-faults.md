# The simulation blamed nodes for its own faults

**Found by.** Model developers, in seeds that CI does not run.

**How it showed.** Seed 282 said that a validator had deleted its history by its own decision. Seeds 319, 398, 475 and 586 said that
a restore could not finish on a sound disk.

**Cause.** Both were the simulation's errors. In the first an operator had asked for a resync, and an image was taken before it
was done. When the image was put back the node checked the request again and obeyed it, but the watch had forgotten it. In the
others the disk was not sound: its faults had been cleared, and its quota had not.

**Fix.** An image that holds a request excuses one discard. The second try at a restore has no quota.

**Test.** `build/simulate 319`. Seed 282 has taken another course since, so it was checked on the build that showed it.
