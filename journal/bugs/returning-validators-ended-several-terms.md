# Returning validators ended several terms

**How it showed.** When 39 of 120 real validators returned, the stub took up to four terms, each of which cost over a second of throughput. Twice a validator that had just started ended one after 0.8 s.

**Causes.** Reading found three, and each has a test. The logs do not say which struck when.

- A healer held its second question only if it had heard a quorum of voters. With a bare quorum that meant every one, within 250 ms, so one slow dial let the question go to validators that did not know to rest.
- It waited until all had answered. But one that has just started answers before its own first round is done, and then needs a later term.
- It waited 3 s at most, and in the one run whose logs were kept, recoveries ended 2.6 s apart.

**Fix.** A healer also believes the stub's rising certificates. It waits for the others' seats, and for up to 20 s while it is itself too far behind to vote. All of that only delays a message, so no rule of agreement changed.

**A wrong guess.** A later starter misses earlier seats, which seemed to bring in A12.3. But a healer announces its seat again whenever it adds anyone to its second round, so that fix was dropped.

**What is left.** On [busy real hosts](../decisions/high-rates-and-bare-quorums.md#third-answers) a return still took three to five terms, against five before.

Validators that start over 3 s apart still ended a term each. A trial build waited 12 s instead. Three validators that started 5 s apart then shared one term, and it broke none of some 500 other simulated tests.
It was not kept, since it only moves the limit, and would keep every restarted validator from voting for that long whenever a few others are down for good. That is when the network has least to spare.

**The last fix.** On a busy ledger a healer now [closes no term](../decisions/rejoining.md).

**Tests.** `SharedTerm.*`.
