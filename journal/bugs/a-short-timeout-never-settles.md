# A client with a short timeout never settled

**Found by** an independent model tester with a fuzzer of the clients.

**How it showed.** In two of five runs, after a flapping link and a change of stub, payers with timeouts of 3 s or less
stayed in doubt for over 80 s while the ledger committed. Nothing ran twice or was lost.

**Cause.** A node that cannot tell whose request ran asked its peers for two takeovers, anew at every retry, whatever the
call's deadline.

An origin travelled only in the bulletin that carried its block. If a flapping link lost that, the validators fetched the block without
it, or voted for the copy that they held from an earlier term, and nobody knew the origin. The simulation shows both. The rule for
earlier eras, which was suspected, does not apply without a fence.

**Fix.** A node remembers when it first asked about a version. Once that is two takeovers ago, a call asks for only half of the time
that it has left. Cutting every call short was rejected, since it would give up on validators sooner than before.

A validator that hears of an uncertified block whose origin it lacks asks the stub, before it votes. A stub of 0.3.1 does not answer.

**Test.** `test_a_retry_whose_origin_nobody_knows_is_answered_within_a_short_deadline`.
`Senders.RetriesWithShortDeadlinesAreAnsweredThoughNobodySaysWhoseTheNumberWas` and
`Senders.ABlockKeepsItsSenderThoughEveryBulletinThatCarriedItWasLost` in the simulation.

**Cost.** A small message each way for a bulletin that is lost or overtaken.
