# A hold without accounts minted any asset

**Found by** an independent model tester of the settlement rules.

**How it showed.** An opening file listed a hold, but not its accounts. Their owner opened both in someone else's asset and voided the hold, and that asset's supply grew by the amount.

**Cause.** A hold names no asset, and its accounts are tested only when it ends.

**Fix.** `config check` and a founder's first start refuse a file whose hold lacks two accounts of one asset. The check joins holds and accounts on disk, so the file may still be larger than memory.

A ledger that already has such a hold keeps it, and its nodes still start on empty disks, except a founder that has lost its pin too, which needs a restore.
Its stubs find the hold in the opening file, keep the list in `NAME.holds`, and order nothing that names it.

**Why not in execution.** A ledger of 0.4.0 may have committed the very block that mints, and must replay to the same root. Nor can execution tell: once the accounts are open, the state equals that of a ledger whose hold was sound. A new number of rules would protect only those who switch it on, and would need the same list.

**What remains** is a known issue: a stub whose opening file was deleted before the upgrade has no list, and warns. Where version 0 is pruned too, no member has anything to make one from. Such a stub could only refuse to start, or refuse every hold, and either would stop sound ledgers whose operators deleted the file as the manual allowed.
An independent model tester of this fix found two more sides of it. An export lists the hold beside its later accounts, so a successor takes it for sound: the state cannot show otherwise. And a funded hold that took an ended orphan's name before the upgrade is barred, since a stub has no state.

**Tests.** `tests/e2e/test_opening_holds.py`, with a ledger that 0.4.0 founded. An older test founded a ledger with such a hold, and now expects the refusal. `OrphanHold` shows that execution is unchanged.

**Cost.** Checking a file that has holds reads its sorted copy twice more. A stub of a ledger with rules and an opening file sorts that file at its first start, and does not start if it lacks the room.
