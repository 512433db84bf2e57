# Relays were far from the stub, or dead

**How it showed.** By reading. The simulation dealt members to the sites in turn, which hid it.

**Cause.** Each term's relays were the first granters in the genesis, wherever they were. A relay was traded only for one that voted twice as fast, but every vote waits for shards from other sites. So a certificate could cross two long links.
And the fastest leaf was always the one offered for a dead relay's place, even if it had died too, which held up every trade until it counted as late.

**Fix.** The stub times each second grant, and trades a relay for a much nearer validator that is on time. A leaf that has fallen quiet comes last.

**Test.** `Relays.AreAtTheStubsSiteBeforeAnyVoteAndAfterOneDies` and `Roster.ARelayIsReplacedThoughTheFastestLeafDiedWithIt`.
