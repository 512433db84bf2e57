# A small node never gained on its equals

**Found by.** The simulation, with seed 39, once a change to old proofs had moved its schedule.

**How it showed.** A member that had fallen 250 versions behind stayed so for two minutes under load. It had every block, and
committed two at a time.

**Cause.** A node executes only as many keys ahead of its commit point as its memory allows. When that sets the pace of the
whole network, a member with the same memory and disk goes exactly as fast as the rest.

**Fix.** A member that is over a window behind may hold twice the keys, and 1,024 more at most, in the memory that it is not using for clients. That
matters only to very small members. One that is slower than a saturated quorum for any other reason still catches up only
when the load eases.

**Test.** That seed of `Simulation/Seeded.KeepsEveryPromiseAndConverges`.

**Cost.** Up to 10 MiB while catching up.
