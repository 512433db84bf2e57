# A late request was copied to another dead node

**How it showed.** In the three seconds after 39 of 120 real validators lost power, a site's p99s were 1.9, 2.6 and 3.5 s, while its median stayed under 0.8 s.

**Cause.** Probably this: a client drew the node for a late request's copy at random, and nodes are marked slow only once a copy has won. So a third of the copies were as late again.

**Fix.** A copy goes first to a node that has answered another of the process's clients since the request began.

**Test.** `Client.ALateRequestIsCopiedToANodeThatHasAnsweredOthersSince`.
