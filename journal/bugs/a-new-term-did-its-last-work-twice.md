# A new term did its last work twice

**How it showed.** On separate machines a stub took a new term in 330 ms, but clients' rate stayed low for two seconds. Reading found two likely reasons.

**Cause.** The stub sent all of its unacknowledged blocks again, up to 8 MiB at once, though validators held them. And nodes offered every numbered payment in those blocks again, so each was also sent, executed and stored as a duplicate, ahead of the backlog.

**Fix.** A stub that had progress in the last 2 s orders its own coded blocks by naming the last in its first bulletin. A validator that lacks one fetches it.
A node does not offer numbered payments again if the new term's chain already holds their block. It judges that afresh in each term.

**Tests.** `Coded.ANewTermSendsNeitherItsBlocksNorTheirPaymentsAgain` and `Coded.PaymentsThatKeptTheirPlaceAreOfferedAgainIfALaterTermLosesIt`.
