# A range with no start stranded those below it

**Found by** independent model testers of syncs and of upgrades.

**How it showed.** After a resync on a full disk, or a restore over a lost store, whole history was neither served nor readable by a backup.

**Cause.** The discard could not write the snapshots that the live range starts from, and only peers were asked for them. The older ranges could be proved only through that range.

**Fix.** The start is made from any other range that holds that version, and is proved against its root.

**Test.** `SetAside.AMissingStartIsMadeFromTheRangeBelow`.
