# A front door that needs no socket meter

**Problem.** Members and strangers shared one gRPC server, with a message limit of 257 MiB.
[Bounding it](process-memory.md#requests-on-their-way-in) took a thread that found gRPC's sockets among the process's open
files and asked the kernel how much each had brought. It used gRPC's internals, did not compile with a current gRPC, and still
left these holes, each shown by a script: idle connections or one 240 MiB request killed a validator, three seconds without
descriptors ended the listener for good, 64 idle connections silenced the status port, and the 65th health watcher was refused.

The cause is that gRPC's server shows nothing of a message until it holds all of it, and lets nobody else accept, count or close
its connections. Three things could not change: one address for each member, a 64 MiB `Submit` as one message, and health
checks from anyone.

**Options.** Only the last was built.

| Option | Objection |
|---|---|
| A second port for members | Every genesis file needs new addresses. And the clients' port still reads whatever a health check declares, up to 4 GiB |
| A small limit, and `Submit` as a stream | Breaks released clients, and gRPC 1.51 checks its limit only once it has the whole message |
| End TLS here, and relay each connection to gRPC over a socket pair | Bounds connections, but adds a copy, and the caller's identity must be smuggled across. To refuse one call by its length the relay must speak HTTP/2 anyway |
| **Own the port, and serve gRPC over nghttp2** | The framing, the two header syntaxes and reflection become ours. HTTP/2 and TLS stay in their libraries |

A gRPC message begins with its length, so admission became one comparison, made before any byte is kept. The TLS handshake's
protocol name tells members from clients, which gives them separate threads and limits on one port. It also names an older member
in both directions, since that one offers only `h2`. Clients still use gRPC's own libraries.

Each bound on connections evicts instead of refusing, since a bound that refuses lets a crowd keep everyone out by doing nothing. Silent
connections and handshakes have separate bounds. Under one, either a flood of silent ones would push out a member's handshake, or a
newcomer that had not yet spoken would be the first to go.

The status port uses the same listener, and reads only a request's first line. cpp-httplib gives each connection a thread from a
pool, so any pool can be filled by idle ones.

## Measured

One validator of four, with a bound of 512 MiB. Peak resident MiB, one run each:

| | 0.2.0 | Now |
|---|---|---|
| Idle | 34 | 29 |
| 3,000 TLS connections with no certificate, idle | 264 | 44 |
| One `Submit` of 240 MiB | 333 | 29 |

Processor seconds of four validators and the stub, in three alternating runs of 4 s on a machine whose load average was near 100.
The newer build has other changes too.

| | 0.2.0 | Now |
|---|---|---|
| 15,000 tx/s | 7.8, 9.2, 8.2 | 8.0, 8.1, 7.2 |
| 2,000 single fresh, proved reads a second | 16.6, 17.2, 16.2 | 12.7, 6.8, 9.9 |

The tree builds against Debian's gRPC 1.51 and conda-forge's 1.83 with protobuf 35. With the second, the end-to-end tests of
access, certificates and monitoring passed. C++, Python, Go and grpcurl clients connect with their stock options.

**What it cost.** I had hoped to remove as much as I added. About 1,600 lines went and 3,800 came, tests included, of which a third are the
[new links](long-links.md). A flood of handshakes still competes with a member's own, and a member is still trusted with messages of 256 MiB.

## The log

A write to a full pipe blocked whichever thread logged, with the node still saying `serving`. Making standard error non-blocking would
change it for every process that shares the pipe. A plain queue loses the last lines before a crash. So a thread writes, and whoever
logs waits for it for 50 ms at most, and not again until the reader has caught up.
