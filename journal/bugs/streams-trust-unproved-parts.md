# Streams trusted a node's unproved parts and its filter

**Found by** an independent model tester of the clients.

**How it showed.** A node that never ended a version held a Python or Go stream for as long as it liked. One that ignored the prefix had other transactions handed over. And Go never passed a 12 MiB record at 4 Mbit/s.

**Cause.** Any part counted as progress, neither client applied the prefix, and Go waited 40 s at most for a message.

**Fix.** A node gets a fixed time to end a version, and the next gets twice that. In Go the doubling has no bound once the version is proved to exist. Both clients filter what they hand over.

**Cost.** On a thin link Go starts a large version again at each doubling, which can triple its time.

**Test.** The scenarios "a stream leaves a node that never ends a version", "a stream waits for a slow version" and "a filtered stream".
