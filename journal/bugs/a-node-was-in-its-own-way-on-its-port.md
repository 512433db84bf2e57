# A node was in its own way when its host changed and its port did not

**Found by** an independent model tester of links, cards and reloads.

**How it showed.** A reload from `127.0.0.1` to `0.0.0.0` was refused as in use. A `move` to a name with two addresses exited 0, and the member stopped listening on IPv4.

**Cause.** The new sockets were bound while the old one still listened.

**Fix.** It closes the old sockets first, and binds them again if no new one can be had.

**Test.** `test_a_reload_changes_the_host_of_a_port_and_a_refused_one_keeps_it`.

**Cost.** Connections are refused for a moment whenever `listen.grpc` changes.
