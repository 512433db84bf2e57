# The Python client kept dead connections

**How it showed.** A firewall forgot an idle client's connections. It reached no node for 16 minutes, while a new client did at once.

**Cause.** It kept a node's channel for good, and only TCP's own limit ended the connection.

**Fix.** A call that runs out of time leaves its channel to the calls that still use it, and the next makes a new one. Keepalive pings would cost every idle client traffic, and a silent call already shows as much.

**Test.** `test_the_client_makes_a_new_connection_after_a_silence`.
