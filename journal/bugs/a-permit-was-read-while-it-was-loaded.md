# A permit was read while it was loaded

**Found by** the thread sanitizer.

**How it showed.** `RealThreads.KeepEveryPromiseUnderFaults` reported a data race in one of two runs.

**Cause.** A peer's answer that came during a start made the event loop read the permit, which the job that opens the
files was writing.

**Fix.** The job loads the permit into a place of its own, and the loop takes it from there when the vote log opens, as it does the
fence. The first fix guarded only that one read. The others were safe by accident, since a disk does not count as blank until then.

**Test.** The same test, under the thread sanitizer. It shows the race only now and then.

**Cost.** None.
