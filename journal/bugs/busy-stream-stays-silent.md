# A stream stayed silent on a busy ledger

**Found by** an independent model reader of the manual, which said both that silence means an idle ledger and that a
stream waits for memory as long as it takes.

**How it showed.** Sixty readers that had stopped reading each took the streams' memory in turn. A reader behind them got
nothing for over 100 s, though versions had committed, so it had no reason to try another node.

**Cause.** Once a stream had begun, its waits for memory had no bound.

**Fix.** It waits 27 s at most before each message, and then ends as `overloaded`.

**Test.** `tests/e2e/test_silent_streams.py`.

**Cost.** A reader on a crowded node may have to resume, as the Python client does by itself.
