# Under a limit on tasks, stalled streams shut out subscribers

**Found by** a model's reading of the port's code, and then shown by the test.

**How it showed.** With 256 tasks and 64 streams whose clients had stopped reading, every new subscriber was `overloaded`.

**Cause.** A stalled stream was evicted only by a newcomer's handler. With few tasks there are no more threads than streams,
so that handler never started. The lobby, which gives out the threads, knew only of replies whose handlers had ended.

**Fix.** The lobby knows of every message that waits for its client. Listed callers and strangers share the places for
streams, so each lobby also tells the other when they are all taken. The caller's next try then finds one.

**Test.** `tests/e2e/test_stream_places.py`.

**Cost.** None that was measured.
