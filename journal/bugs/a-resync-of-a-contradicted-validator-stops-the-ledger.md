# A resync of a contradicted validator leaves the ledger stopped

**Found by** an independent model tester of recent fixes.

**How it showed.** The others go on waiting for its longer run.

**Cause.** A resync keeps the vote log, whose commit point nothing but a fence lowered. So the node went on showing the dead certificate as its own, and waited to reach it.

**Fix.** A resync's request is the halt record under another name, so it shows whether it lifted a `contradicted` halt. If so, the node first forgets its commit point, in its vote log and its pin, and is blank until it has healed. A power cut at any step repeats that.

An independent model tester of this fix resynced a process that had itself served the other history. It took every version up to that history's length for acknowledged, and so acknowledged a payment that no pin held.
It now forgets that history's acknowledgements, terms and origins too.

**Two more causes.** A node began its count again, and forgot the halt that it had seen, whenever its own tip moved. So the last one to give the certificate up never did, once the others had gone on.
And it did not begin again when a later certificate came. An independent model test saw a stranded validator give up a busy ledger's certificates every 11 s, since each answer was older than the newest one.
The count now goes with the certificate.

A validator that missed the halt waited for ever. It now takes the word of one that saw it and has given the certificate up. If no running validator saw the halt, nothing tells the emptied holder from one that lost the last copy of a payment, so the operator restarts those that wait.

**A failed attempt.** It was first to give up once the others committed without it. The simulation showed that they never do, since it gives each new term the dead certificate.

**Tests.** `test_contradicted_variants.py`, four tests in `tests/sim/dead_ends_test.cc`, and `DeadEndModel`.
