# A permit was read while it was loaded

**Found by** the thread sanitizer.

**How it showed.** `RealThreads.KeepEveryPromiseUnderFaults` reported a data race in one of two runs.

**Cause.** A peer's answer that came during a start made the event loop read the permit, which the job that opens the
files was writing.

**Fix.** The permit is read there only once the vote log is open.

**Test.** The same test, under the thread sanitizer. It shows the race only now and then.

**Cost.** None.
