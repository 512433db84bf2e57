# A resync without the opening file halted a sound node

**Found by** an independent model tester of publicly reported faults.

**How it showed.** On a ledger of 64 versions or fewer, `resync` exited 0 and the node halted as `recurring_fault`, beside three whole peers.

**Cause.** On so short a ledger an empty node only ever built version 0.

**Fix.** If the genesis cannot give that, it takes a snapshot.

**Test.** `test_keeping_history.py::test_a_resync_needs_no_opening_file`.
