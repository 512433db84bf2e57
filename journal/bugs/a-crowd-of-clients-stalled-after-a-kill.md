# A crowd of clients nearly stopped after a kill

**Found by** a model's overload run: 1,624 clients of one `load` got 93 transfers through in a minute, on contended cores, with 100 streams and a kill.

**How it showed again.** Four validators with 256 MiB and the generator shared four cores of a busy machine. Without a kill, `load` made 1,210 transfers a second. With those streams and three kills in 30 s it made 111 to 217, and some waited 36 s.
It never fell as low as first reported. Every figure here is from one to three noisy runs.

**Cause: the generator.** In the same runs, 20 writers in another process made over 5,000 submissions, so the nodes went on serving. After the kills, about half of `load`'s processor time was in OpenSSL.
gRPC 1.51 builds a TLS context for every channel, and OpenSSL 3.0 takes milliseconds to parse its key and certificates. Hundreds of clients then need a channel at once.

The client made that worse. It took the wait for its own connection for a slow node, sent copies that needed more connections, and marked that node slow for every other client, which moved too.

The first guess was that nodes replace connections, of which each keeps 512 at that size. That is the smaller part: with 1 GiB, and so no replacing, three kills left 547 a second, against 499.

**Fix, of the client's part.** While a node answers later requests, an attempt that is still connecting to it is not copied, and neither that attempt's end nor a lost race marks the node slow.

| | Before | After |
|---|---|---|
| One kill: connections opened | 4,175 to 4,756 | 2,919 and 3,940 |
| One kill: p99 | 12.6 to 14.2 s | 5.6 and 7.5 s |
| Three kills: connections opened | 9,965 | 7,823 and 8,233 |
| Three kills, with the streams: transfers a second | 111 to 217 | 95 and 110 |

**What failed.** gRPC builds those contexts on one thread, unless the address needs no look-up. Having each caller build its own gained nothing, since the cores were full.
A first profile at 99 Hz also overstated that thread, because it never sampled the short-lived threads of attempts.

**What remains.** The last row is no better: one process cannot open thousands of connections quickly. Sharing them would hide from the nodes the very crowd that `load` is there to make. Spread such a load over several machines. The manual says what it costs.

**Test.** `Client.ARequestThatAwaitsItsConnectionToAWellNodeOpensNoOther` and `Client.OneThatRunsOutOfTimeThereDrivesNoOtherClientFromThatNode`.
