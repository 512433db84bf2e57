# A resync request was left in another ledger's directory

**Found by** an independent model tester of the operator's tools.

**How it showed.** A member was given another ledger's volume. `resync --last-copy` exited 0, and the volume's owner
later obeyed the request and deleted its only copy.

**Cause.** Only the engine compared the marker with the genesis, and commands on a stopped node open no engine.

**Fix.** The check of storage that every command starts with makes the engine's comparison, and fails as `mismatch`.
Commands repeat it under the lock.

**Test.** `test_no_command_writes_into_another_ledgers_directory` in `tests/e2e/test_volumes.py`.
