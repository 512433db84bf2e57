# A payment that was answered `out_of_order` ran

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** One request held a client's numbers 2 and 1. The term changed while it waited. Number 2 was answered
`out_of_order`, and ran in the next version.

**Cause.** A node offers numbered transactions again to each new term, and answered from the first copy to commit. Every
other outcome uses the number up, so that the second copy is a duplicate. This one does not.

**Fix.** A copy with an `out_of_order` receipt answers only if the node has made no later offer. Otherwise the later
copy answers, and its duplicates get their originals' receipts.

**Test.** `Senders.WhatIsCalledOutOfOrderDoesNotRunInALaterTerm`. The simulation also has a client that sends numbers
out of turn, and checks at the end that what it was refused never ran.

**Cost.** Such a call waits for one more commit.
