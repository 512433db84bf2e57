# A restart forgot damage, and a resync trusted it

**Found by** an independent model tester of the core.

**How it showed.** A keeper had damage that it could not mend. After a restart it told its peers that it was whole, and
a resync of the other keeper deleted the only good copy of one version.

**Cause.** Known damage was held only in memory.

**Fix.** Each repair notes in the overall marker the damage that it is given, and then what it leaves. A start recalls
it. So that remembered damage cannot keep a node from starting, damage with no source is now left while the rest is
mended, whatever the reason that there is none.

Damage that the peer has not yet met is [another bug](resync-trusts-unread-damage.md).

**Test.** `DamageThatIsLeftOutlastsARestartAndHindersNoOtherRepair` in `src/engine/repair/repair_limits_test.cc`.

**Cost.** One more marker write in a repair, and one repair after each start of a damaged node.

At first the log line for remembered damage to the state did not name its store, which a chaos run reported as damage that nobody had caused.
