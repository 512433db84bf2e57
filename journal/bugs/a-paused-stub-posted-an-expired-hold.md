# A paused stub posted an expired hold

**Found by** an independent model tester of the settlement rules.

**How it showed.** After the stub was paused for 1.7 s, a `post` that was sent over a second after its hold's expiry was paid. Its version was stamped 1.4 s before the request.

**Cause.** The stub took the clock in a ballot as true at the moment when it read the ballot. Ballots that had waited in its sockets set its time back by the pause.

**Fix.** A report shows only that a clock is at least that far, so the stub takes the latest time that a validator's recent reports give. Reports age only while others arrive, so a pause of any length forgets nothing.

The first fix aged a validator's reports only by its own, and kept them across terms. An independent model tester of the fix showed that a clock which had long been mended could then move the ledger's time a day ahead. They now age by any validator's reports, and each claim starts afresh (`QuorumClock.ForgetsTheReportsOfOneThatWasAwayWhileOthersCame`).

**Test.** `QuorumClock.IsNotSetBackByReportsThatWaited` and `QuorumClock.FollowsAClockThatIsSetBack`.

**A regression.** [Clocks that were ahead in turn](clocks-ahead-in-turn-moved-the-time.md) then counted as ahead together.
