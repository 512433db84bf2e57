# A damaged holder still let an archive be deleted

**Found by** an independent model tester of the core.

**How it showed.** Room ran short, and a node deleted the last whole copy of a version whose other holder knew it to be damaged. It took one of
three things: that holder had a window, it had found the damage seconds before, or a sound member held only the first few versions.

**Cause.** [The earlier fix](a-damaged-members-offer-freed-an-archive.md) went by the lowest first version in rumours up to ten takeover times
old. A member with a window reported the window in place of its damage.

**Fix.** Just before it deletes an archive for room, for damage or as left over, the node asks every member, as it does for a full disk. One
sound member must hold all of it. Damage is reported before a window.

**Test.** `History.ALackOfRoomKeepsWhatWasFetchedIfItsHolderHasJustFoundDamage` and `Backfill.OneSoundMemberMustHoldAllOfAnArchiveThatGoes`.

**Cost.** Such a deletion comes a takeover time later. Damage that its holder has not met by its answer is known to nobody.

**Since then,** [this deletion has gone altogether](../decisions/only-one-command-deletes-an-archive.md), and tests of that rule have replaced those that expected it.
