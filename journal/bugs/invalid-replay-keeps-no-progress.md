# Settling a replay that is called invalid began afresh each time

**Found by** a model that read the fix for [an invalid replay](invalid-replay-wedges-client.md).

**How it showed.** When the nodes call used numbers invalid, the Python client halves the batch, and looks single transactions up.
A `settle()` that failed partway forgot all of that, so a batch that needed more than one timeout was never settled.

**Fix.** The submission keeps what it has compared, and drops that only when a new era shows that the ledger may have gone back.

**Test.** `test_each_settle_of_a_replay_that_is_called_invalid_gets_further`.

**Cost.** One receipt in memory for each transaction of a replay.
