# One slow holder stopped the ledger

**Found by** an independent model tester who checked a record of clients' requests. It came with [the wait for an inherited block](a-large-inherited-block-ended-every-term.md), and was in no release.

**How it showed.** A stub died when only one validator, with an uplink of 2 Mbit/s, had logged a block of 12 MiB. That validator was among the
first to grant the next term. Nothing committed for over 70 s, although the other three and both stubs had perfect links. 0.3.1 took 5 s.

**Cause.** Any trickle kept the term, and the stub knew no other holder. 0.3.1 ended the term, and got a quorum without that validator by luck.

**Fix.** If a block is still lacking after 5 s, 25 s and so on, and a quorum could be made without its known holders, the stub ends its term.
Its next claim waits up to a second for a quorum of second grants with no vote for that block, and inherits from those alone. Rule A3 allows any
quorum, so this is the same as the holders' grants being lost. Otherwise it inherits from all the grants, which may show a faster holder, and the copy
that is on its way still counts. The wire is unchanged.

**Test.** `InheritedBlock.OneThatOnlyASlowValidatorHoldsIsDoneWithout` and `AFastHolderOutsideTheFirstQuorumIsFound` in the simulation fail without it.
`ASlowHolderThatEveryQuorumNeedsIsWaitedForByOneStub` shows that the block is kept when no quorum is without it. The tester's case now commits after 6 s.

**Cost.** Commits still pause for those 5 s. Where the slow holder is needed, each try costs a term and up to a second, while the copy goes on arriving.
A quorum whose last grant comes over a second after the first quorum's is not waited for.
