# Sealing an archive delays it

This is not fixed. An older reproduction waits 45 s for a follower of 256 MiB to fill in 40 MB of values. On a disk that many tests shared, it took about 90 s more than before, showing `verifying` with no progress. It passed on tmpfs, and nothing was lost.

An archive of 400 versions or more is now sealed before it is attached, since nothing seals it afterwards. It has an eighth of the engine's memory, and its sealer a thirty-second of that, or 1 MiB.
So it writes many tiny ranges, and each takes about 58 syncs in turn.

An archive that is not attached has no readers, so its sealer could have their share. That has not been checked against the bound on memory. Filling gaps from sealed files would end archives altogether.
