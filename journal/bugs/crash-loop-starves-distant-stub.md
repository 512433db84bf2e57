# A crash loop starved a distant stub

**Found by.** An independent model tester of agreement, as a lead, which a model developer reproduced.

**How it showed.** With a round trip of 300 ms to the stubs, and one validator restarted every second, nothing was acknowledged
for 12 s. At 160 ms the longest pause was under 3 s.

**Cause.** There were three, and each showed once the last was mended.

1. A validator kept healers waiting for only 250 ms after its term rose. The longer rest began with the stub's first bulletin, which
   is three round trips away, so the next start ended the term before it was won.
2. A validator that restarts refuses the term that it granted, and one refusal ended the stub's claim.
3. A standby asks after a second of silence. It found no stub, and its claim ended the term that the first had just won. That needs no
   crash loop, only a round trip of over half a second.

**Fix.** A validator rests until the new term's bulletin, for as long as it hears a stub and 4 s at most. A claim goes on after such a
refusal if a quorum of others has granted it. A validator that hears no stub names the one that it has granted its term to, which
keeps standbys back. No rule of safety changes. A stub that claims in vain shuts no healer out, since each claim closes a term too.

**Test.** `DistantStub.*` in the simulation.

**Cost.** A start may wait up to 4 s while a stub runs and cannot take a term. If a stub dies in the middle of its claim, a standby
takes over after 2 s.
