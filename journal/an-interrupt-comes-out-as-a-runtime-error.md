# An interrupt came out as `RuntimeError`

**Found by** an independent model tester with a fuzzer of the clients.

**How it showed.** Ctrl-C in `submit` raised "release unlocked lock", so a handler for `KeyboardInterrupt` did not
settle.

**Cause.** The interrupt struck inside CPython's `Event.wait`, which `Thread.start` calls.

**Fix.** None was tried, and it is a known issue.

**Test.** None.

**Cost.** None.
