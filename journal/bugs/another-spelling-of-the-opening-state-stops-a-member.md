# Another spelling of the opening state stops a member

**Found by** an independent model tester of changes of members, in the fix of [an old ledger's handover](an-old-ledgers-handover-halted-its-successor.md). 0.4.0 does not have it.

**How it showed.** A follower whose genesis named an export of version 0 served until the next change of validators, and got no version after it.

**Cause.** The opening mark is a checksum of what the genesis says, and not of the state.

**Fix.** The mark and its note are deleted, since [the id](../decisions/a-ledger-is-its-id.md) now keeps ledgers apart.

**Test.** `tests/e2e/test_genesis_mistakes.py`.
