# A stranded keeper holds up copying

**Found by** an independent model tester of the fixes to sealed files.

**How it shows.** A keeper had lost a base, and no peer could mend it. A new follower then copied nothing of the one sound peer's window, and `status` went on counting the keeper as a holder.

**Cause.** A new start costs a copy of the state, so the filler begins above its goal only once two thirds of its sources have made an offer. A node whose stores cannot open answers with an error, which counts as silence.

**Fix.** The filler counts a source that says it is not ready, or is halted, as having answered. It still asks again later, and a backup still waits for such a source before it leaves a gap. So the answer itself stays an error: an empty offer would have ended both waits.

A member also tells its peers that it awaits a repair, and `status` then counts it as no holder. It still names its versions, since removing it must go on needing `--last-copy`.

**Cost.** If the only keeper is starting or being repaired at that moment, the new node copies one more state. An inventory has one more byte for each member.

**Test.** `test_a_new_node_copies_a_sound_peers_window`.
