# A snapshot from slow disks never arrived

**Found by** a model tester on real processes, in 0.3.2.

**How it showed.** Four validators held 57,600 small records, scattered over their logs, on disks that took 15 ms for a read. A new follower
stored next to nothing in four minutes. With reads of 2 ms it served after half a minute.

**Cause.** A chunk was bounded in bytes only. One shard's 3,600 records fitted, and took about a minute to read. The follower gave up after
4 to 16 seconds and asked again. The peer finished each chunk for nobody, and then began on requests whose askers had left long before.

**Fix.** `ChunkServer` measures its reads and picks the prefix length that fits half a second. With no measure from the last 10 seconds it starts at about
32 keys and widens by at most 16 times a step, so a fast disk pays only for a few small reads. A request that has waited 2 seconds is refused
unread. The last reply that took over 3 seconds is kept for whoever asks again.

**Not chosen.** Longer timeouts at the asker would keep a peer's only reader busy for minutes, and hide dead peers for as long. A deadline inside the export
would be exact, but would change the interface of every state layout, and a half-read subtree cannot be proved.

**What remains.** The bound is a forecast. A disk that slows down suddenly takes long over the chunks that it has begun.

**Tests.** `Server.ASlowDiskGivesSmallerChunksInTime`, with the mutant `chunks-fit-their-time`, and
`Server.ALateChunkIsKeptAndWhatWaitedBehindItIsNotRead`.
