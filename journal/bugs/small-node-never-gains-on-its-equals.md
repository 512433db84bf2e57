# A small node never gained on its equals

**Found by** the simulation, with seed 39, twice, each time after an unrelated change had moved its schedule.

**How it showed.** A member that had fallen 250 versions behind stayed so for two minutes under load. It had every block, and
committed one or two at a time.

**Cause.** A node executes only as many keys ahead of its commit point as its memory allows. When that sets the pace of the
whole network, a member with the same memory and disk goes as fast as the rest, and no faster.

**Fix.** A member that is over a window behind may hold 1,024 keys more, up to a window of versions, in the memory that it is not using for clients.
One that is slower than a saturated quorum for any other reason still catches up only when the load eases.

**Failed attempts.** Doubling the keys, by 16 at least, passed the seed. But a block with more keys than that still went alone: with 40
keys a block, the member had not caught up after 3,000 versions. It now needs under 200. With no bound on the versions, a member held 256 uncommitted.
The half of a tiny memory that is kept for an archive was suspected, but the saved failure passes with the extra keys alone.

**Test.** `Laggard.GainsOnEqualsWhosePaceIsSetByTheirMemory`.

**Cost.** Up to 10 MiB while catching up.
