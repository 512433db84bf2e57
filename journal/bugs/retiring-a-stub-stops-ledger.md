# Dropping a retired stub's entry stopped the ledger

**How it showed.** Two of four operators removed a stopped stub from their genesis file. Nothing committed, with every validator and the other stub up.

**Cause.** A bulletin named its stub by its place in the list. The shorter lists had another member, or none, at that place. Followers' numbers in rumours shifted likewise.

**Fix.** Messages name a stub by key, and rumours number followers without the stubs. See [the decision](../decisions/stubs-by-key.md).

**Tests.** `Wire.ABulletinNamesItsStubByKey`, `StubLists.StubsThatClaimTheSameTermsTakeTurnsWhileDisksAreEmptied` and `test_members_drop_a_retired_stub_one_at_a_time`.
