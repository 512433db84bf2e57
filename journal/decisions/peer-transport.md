# The transport between members, and the gRPC server

[The front door](front-door.md) and [links over long paths](long-links.md) have since replaced gRPC's streams and server. Who dials,
and how a dead route is noticed, are as decided here.

**Problem.** A node that starts, or makes a fresh read, talks to every validator. With 300 nodes on
one machine that is tens of thousands of connections, under a limit of 32,768 process ids. Commits
must resume within 2 s of a partition healing, and bulk sync must not delay votes.

All figures are from one 32-core machine that was running other work throughout (load average 50 to
150), so CPU times mean more than rates.

## Links

These were reasoned about, and only the last was built.

| Option | Objection |
|---|---|
| A unary call for each message | No order, and a call's set-up for every vote |
| Blocking streams | Two threads for each peer |
| gRPC's callback interface | In 1.51 it starts its own pool of polling threads, which the program cannot size. The built-in health service uses it too, so the node has its own |
| One stream each way | Twice the connections, and a node that restarts is deaf until each peer's back-off ends |
| **One stream for both directions, as coroutines on one thread** | Chosen |

Whoever first has something to say dials, and both sides write to the newest link. A node that
restarts dials in, and is reachable at once. Calls use a second connection.

Frequent keepalive pings would notice a dead route, but at one a second they would be about 60,000
pings a second on one machine. gRPC sets `TCP_USER_TIMEOUT` from the keepalive timeout, so the ping
interval is 30 s and the timeout 2 s: the kernel drops a connection whose data goes unacknowledged,
and an idle one costs nothing. Measured with four validators in a network namespace whose loopback
dropped every packet, one run each:

| Blackout | 1 s | 3.3 s | 6 s | 12.5 s |
|---|---|---|---|---|
| From its end until a new submission is acknowledged | 0.07 s | 0.75 s | 0.31 s | 0.60 s |

## Threads

The first node had 32 idle gRPC threads, one for each core, and no setting changes that. The program
now supplies `gpr_cpu_num_cores` itself, which leaves two. With that, 120 validators, 180 followers and
two stubs all served 31 s after `cluster up` began. A member had 40 threads, 278 open files and 69 MiB
resident on average, of which about 30 MiB is shared libraries. They took 1,000 tx/s for 8 s, with a
median of 1.6 s from due to acknowledged on the saturated machine. Starting took 2.8 s of CPU a node,
so a machine with few cores starts such a network slowly.

That run allowed a handshake 2 s, to match the limit on a dead route, and this was a mistake. On five
8-core machines the same network never started: handshakes were abandoned and redone, and kept every
core too busy to finish any. With 30 s allowed, all served in 11 s. A dead route still fails early,
because `TCP_USER_TIMEOUT` also covers the TCP handshake: blackouts of 3.3, 6, 12.5 and 20 s then ended
in 0.07, 0.11, 0.93 and 0.26 s.

## The services

Handlers block, on threads that gRPC starts on demand, and a turnstile bounds each kind of call. We
expected to need asynchronous handlers and a hand-written parser for submissions. The profile said
otherwise. Under transfers flat out, a validator spent 8 µs of CPU on each, of which the link thread
and the handlers together took 6%, TLS and protobuf included. A proof in a batch of 200 cost the
handlers about 17 µs. So neither was built.

Single fresh reads cost far more, about 450 µs of CPU each, and nearly half is the kernel waking
threads for the question to the quorum. Two small changes each took off about 8%, which is near the
noise of these runs:

- Debian's Abseil has its deadlock detector on, and it showed in the profile. It is now off.
- With 8 pollers the server started and ended threads so fast that `perf` could not attach. It now keeps 32.

## Exits

About one `cluster status` in 500 crashed after printing its answer. The likely cause is gRPC's threads
running while the libraries' exit handlers did. The program now flushes its output and leaves by
`quick_exit`. That also skips the leak check at exit under the address sanitizer, so leaks show only in
the C++ tests.
