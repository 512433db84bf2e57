# An idle stream stayed with a paused node

**Showed as.** After 37 idle seconds one of four validators was paused, and a payment was made. Three of eight gateways then answered no query for 30 s, and gave a 503.

**Cause.** A paused node is as silent as an idle ledger, so the Go client's stream doubles its patience up to 40 s. It kept that patience even once its own client had read a later version from another node.

**Fix.** A stream that has grown patient leaves its node within one attempt's time of the client's learning that the next version exists. It does so once for a version, so a thin link still earns more time. In the same trial, the slowest of eight gateways took 3.1 s.

**Test.** `TestAnIdleStreamLeavesItsNodeOnlyForAVersionThatIsKnownToExist`. The trial itself is timed, and was run by hand.
