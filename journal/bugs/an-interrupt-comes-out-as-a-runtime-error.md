# An interrupt came out as `RuntimeError`

**Found by** an independent model tester with a fuzzer of the clients.

**How it showed.** Ctrl-C in `submit` raised "release unlocked lock", so a handler for `KeyboardInterrupt` did not
settle.

**Cause.** The interrupt struck inside CPython's `Event.wait`, which `Thread.start` calls, just after it had released its lock.

**Fix.** Wherever the client starts threads or waits for them, it raises the interrupt that such an error hides.

**Test.** `test_an_interrupt_while_a_thread_starts_is_raised_as_itself`.

**Cost.** None.
