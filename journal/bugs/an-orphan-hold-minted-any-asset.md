# A hold without accounts minted any asset

**Superseded** from the second fix on, by [a simpler rule](../decisions/orphan-holds.md). The tests that those parts name are gone.

**Found by** an independent model tester of the settlement rules.

**How it showed.** An opening file listed a hold, but not its accounts. Their owner opened both in someone else's asset and voided the hold, and that asset's supply grew by the amount.

**Cause.** A hold names no asset, and its accounts are tested only when it ends.

**Fix.** `config check` and a founder's first start refuse a file whose hold lacks two accounts of one asset. The check joins holds and accounts on disk, so the file may still be larger than memory.

A ledger that already has such a hold keeps it, and its nodes still start on empty disks, except a founder that has lost its pin too, which needs a restore.
Its stubs order nothing that would end it.

**Why not in execution.** A ledger of 0.4.0 may have committed the very block that mints, and must replay to the same root. Nor can execution tell: once the accounts are open, the state equals that of a ledger whose hold was sound. A new number of rules would protect only those who switch it on, and would need the same list.

**A first fix had three holes.** Each stub listed the orphans of its opening file, and barred their names. An independent model tester of that fix showed that a stub without the file barred nothing, that an export listed the hold
beside its later accounts, and that a funded hold which had taken an ended orphan's name was barred, which was a regression. All had one cause: a stub has no state.

**The second fix** judges a hold where the state is. `FundingOf` calls it funded if it differs from the opening's, or if any held version wrote it. It is an orphan if the file lists it as one, or a held version has it without its accounts.
The stub asks the validators about each hold that may be an orphan, while the offer keeps its place. One that knows is enough to bar it, and it takes more than a third to clear it. `export` marks the line, and no genesis takes a marked one.

| Option that lost | Why |
|---|---|
| The node that takes the request judges it, and vouches to the stub | The hold's owner may run that node, and it may be one that has pruned |
| `export` leaves the line out | The mark is one node's word, so a false node could make a funded hold vanish unseen |

An independent model tester of the second fix found two holes. A hold between two assets counted as funded, though it could pay nothing. And the stub let a hold pass after waiting a second, so pausing the one validator that knew let it mint.
A hold of which no answer knows anything is now refused until every validator has answered. `OrphanHold.OneBetweenTwoAssetsIsAnOrphanToo` and `HoldInquiry.ASilentValidatorMayBeTheOneThatKnows` failed before that.

**The third fix.** A node without the file could tell an orphan only while it held an old enough version, so its own pruning made it forget. And setting `keys.pin` [left the list behind](setting-the-pin-left-a-members-notes-behind.md).
Before such a node first opens its stores, it now reads its oldest version, and keeps in `NAME.holds` each hold that lacks its accounts there. Only version 0 shows that there is no other, so a later one's list is marked as a part, and clears nothing.

An independent model tester of that fix lost a store before the first start. The reading failed, and the node mended itself, pruned, and then let the hold mint. A node that has data but cannot read it, or cannot note the orphans that it found, now spares all its versions until its next start, as a lease would. So it still prunes if its disk is short of room.
A tester of that mending found that no start prunes if the oldest version's records are lost for good, since each tries only that version. It is a known issue, shown by `test_a_member_prunes_though_its_oldest_version_is_lost`. Reading the oldest readable version instead is untried. The mending stays, since minting is worse.
The first tester waited 46 s for a stop during the reading, which now looks for a signal at each hold. The reading is no faster: 1.5 million holds took 116 s on a loaded machine.

**What remains** is a known issue: the file is gone, and an earlier release has pruned, on every validator, all the versions from before the accounts were opened.

No rule can fix that. Take two ledgers. One opens with a hold and its two empty accounts. The other opens with the hold alone, and a transaction opens the same accounts. From then on their states are equal: a hold names no asset, an account no version, and no record holds a supply.
Once that transaction is pruned they differ only in hashes of what is gone: the file's, and the headers'. Ending the hold is right in the first and mints in the second, and any rule does the same in both.
Refusing would lock for good every pruned hold of each sound ledger whose operators deleted the file, as the manual allowed. Only the file, or a backup from before the accounts, tells them apart.

An export knows only what its node knows. And a funded hold with an ended orphan's name, amount and expiry is barred once its placing is pruned, since nothing then tells the two apart.

**Tests.** `tests/e2e/test_opening_holds.py`, with a ledger that 0.4.0 founded. Nine of its cases failed before the second fix. A model reviewer had called the earlier ones weak, since they took any exit code and read one balance.
Each way of ending the hold must now be refused, and leave the whole state as it was. `OrphanHold` shows that execution is unchanged.
`test_a_member_notes_what_its_oldest_version_shows_before_it_prunes` failed before the third fix, and `test_a_member_prunes_nothing_that_it_has_yet_to_note` and `test_a_member_that_is_told_to_stop_does_not_read_its_oldest_version_to_the_end` before its mending.

**Cost.** Checking a file that has holds reads its sorted copy twice more. Each member of a ledger with rules and an opening file sorts that file once, and a stub does not start if it lacks the room. A node without the file reads a whole version once instead, before it starts.
A stub without the file waits a round trip for each request that ends a hold, and later requests wait behind it. That is a second if a validator is down and the rest cannot clear the hold. If nobody has the file, a sound hold from before every floor cannot be ended while a validator is down. The links have two more messages.
