# A hold without accounts minted any asset

**Found by** an independent model tester of the settlement rules.

**How it showed.** An opening file listed a hold, but not its accounts. Their owner opened both in someone else's asset and voided the hold, and that asset's supply grew by the amount.

**Cause.** A hold names no asset, and its accounts are tested only when it ends.

**Fix.** `config check` and a founder's first start refuse a file whose hold lacks two accounts of one asset. The check joins holds and accounts on disk, so the file may still be larger than memory.

Changing what `void` does was rejected: it would change the roots of a ledger that has such a hold, and fork a network that is upgraded one node at a time. Such a ledger's hold is a known issue, and its nodes still start on empty disks, except a founder that has lost its pin too, which needs a restore.

**Test.** `tests/e2e/test_opening_holds.py`. An older test founded a ledger with such a hold, and now expects the refusal. `OrphanHold.PaysNothingToAccountsThatAreOpenedLater` is expected to fail.

**Cost.** Checking a file that has holds reads its sorted copy twice more.
