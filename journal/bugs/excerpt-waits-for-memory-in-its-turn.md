# An excerpt waited for memory in its turn to serve

**Found by** a model review of the filler, before its release.

**How it showed.** A source that was short of memory kept its other sync requests waiting for 10 s.

**Cause.** Other requests borrow before they take their turn, and an excerpt borrows within it. So each could hold what
the other waited for, and a dear block waited for both.

**Fix.** An excerpt waits no longer than it may read, and is then refused and asked for again.

**Test.** `ASourceThatLacksMemoryKeepsNoOtherRequestWaiting` in `tests/sync/filler_test.cc`.
