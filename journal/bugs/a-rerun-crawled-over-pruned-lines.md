# A rerun crawled over pruned lines

**Found by** an independent model tester of the clients.

**How it showed.** A file of 3,001 lines, all but one with their own numbers, was paid in 0.2 s. After pruning, its rerun had printed nothing in 60 s.

**Cause.** `submit` asked every node about each line, and the client dropped its connection at every `pruned`, so each line cost a handshake with every node.

**Fix.** It finds each client's oldest held number by bisection, as it did for the file's own name. A node that answers about the ledger keeps its connection.
The rerun takes 0.2 s.

**Test.** `test_a_rerun_does_not_ask_about_each_pruned_line`, and `Client.KeepsItsChannelToANodeThatAnswersAboutTheLedger`.

**Cost.** None.
