# A hung write was silent, and a store's own volume filled unseen

**Fixed.**

**What happened.** One write that never returned stopped sealing, with no word in `status`, and the only alert for it took four hours. With 60 ms syncs on two of four validators, all four showed the same slow commits, so the guide's advice pointed at the links.
A volume in `storage.paths` could fill while `status` showed the data directory's free space.

**Cause.** The disk counted calls and bytes, but timed nothing, and only one folder was ever asked for its space.

**Fix.** `TimedDisk` is a layer over the node's disk, above injected faults. It lists the calls that are under way and sums those that have ended, for each configured folder.
Background calls are kept apart, since their time includes waiting for the scheduler, and would otherwise make a healthy disk look slow.

**Choices.** A thread that watched the list could also write to the log, but `status` and an alert need none. The cold folder's space is what its mover last saw, and the pin's is not given, since asking either could hang the very call that should report the hang.
Each call costs two turns of a lock, two readings of the clock and one small allocation. A batch of page reads is one call. That cost was not timed.

**Tests.** `TimedDisk.*`, and three in `test_monitoring.py`.
