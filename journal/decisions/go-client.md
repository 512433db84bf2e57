# The Go client, and one table of scenarios

A Go service had only the raw API, and would have met each of the Python client's bugs again. The options below were reasoned about, not measured.

**A doubt is a value.** Much of the Python submitter decides which thread a bare `settle()` speaks for, and several bugs came from that.
Goroutines have no identity, so `Settle` exists only on the error. That error does not unwrap, or `errors.Is(err, ErrDenied)` would read a refusal as an ending.
A refusal blocks its sender until it is settled. Python gives one up during the next submission, and then needs a way to report that it had run.

**Used numbers are compared by reading.** Python sends them again, and halves the batch if nodes call it invalid. Reading the leaves needs no such case, and no signature.
It cannot tell whose request ran, so those receipts are marked as replayed.

**Another request's receipt is still given,** beside `ErrConflict`. The first version of the scenarios passed a held request on without its id, as a false node could.
Python then reported that another sender had taken the number, for a payment that had run. No proof shows whose request it was, but one does show that the content ran.

**`unsigned` ends a signed submission only with a proof:** one read that shows the number unused and ledger time past the cover's expiry.
Until then the owner could change to those keys. An expired cover of the right keys is signed again. A replay never ends so, since an earlier process's cover has an unknown expiry.
Giving up a refusal ends by the same proof. The first draft insisted on using its numbers up, so a sender without the owner's keys stayed blocked for good.

**One attempt at a time.** Python asks a second node when the first is late, which needed rules against crowding a thin link. Here a paused node cost one `AttemptTimeout`, until [pings](failover.md#clients) were added.
The first draft stayed with a node until another answered, so calls with shorter deadlines would never have left a paused one.

**Libraries.** Proofs use `cosmos/ics23` and `transparency-dev/merkle`, whose compact ranges are exactly a filtered stream's skipped runs.
`crypto/ed25519` takes a key of small order that libsodium refuses, so `edwards25519` checks the points. Canonical bytes come from the protos by reflection, and the vectors guard that.

**The module's path** is under the reserved `.example`, since the project has no public host. A `replace` names the git URL.

**The table** is data, and one runner gives each client the same false nodes. A call runs out of time at an event, never by a clock.
Twelve checks of the Go client were removed in turn. The first table missed three: a receipt of another transaction, and two checks of `unsigned` that covered for each other. Each now has its own lie.
The expiry of a cover takes a minute, so both of its endings were run once by hand, and are not in the table.

**Changes of the validators** are followed by [Python's rules](following-the-validators.md), with the same saved file. An epoch is an immutable value that points at the one before, so checking a certificate takes no lock.
