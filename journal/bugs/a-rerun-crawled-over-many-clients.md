# A rerun crawled over the pruned lines of many clients

**Found by** an independent model tester of [the fix for one client](a-rerun-crawled-over-pruned-lines.md).

**How it showed.** A file of 3,000 lines, each under a client name of its own, was paid in 0.4 s. After pruning, its rerun took 40 s on four
validators, and on seven had printed nothing in a minute.

**Cause.** Bisection saves nothing where a client has one line, so `submit` asks every node about each. And the client kept only four connections
between requests, so each line cost handshakes with the other nodes.

**Fix, in part.** After `pruned`, which takes every node's word, the client keeps all its connections. On seven validators and a busy machine,
500 lines took 12.5 s in place of 29.3 s.

**Still open.** There is one request to every node for each name. Reading all the names at the oldest version that any node holds would end that. It was
not tried: it must race retention, and a mistake there would pass a conflict, where today's rerun is only slow.

**Tests.** `Client.KeepsItsChannelsWhileEveryNodeHasPrunedWhatItAsksFor`. `test_a_rerun_does_not_ask_about_each_pruned_client` is expected to fail.

**Cost.** A client holds a connection to each node until its next answer that is not `pruned`.
