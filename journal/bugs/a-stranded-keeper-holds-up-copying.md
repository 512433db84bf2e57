# A stranded keeper holds up copying

**Found by** an independent model tester of the fixes to sealed files. It is open.

**How it shows.** A keeper had lost a base, and no peer could mend it. A new follower then copied nothing of the one sound peer's window, and `status` went on counting the keeper as a holder.

**Cause.** A new start costs a copy of the state, so the filler begins above its goal only once two thirds of its sources have made an offer. A node whose stores cannot open answers with an error, which counts as silence.

**Fix.** None has been tried. Such a node could say that it offers nothing.

**Test.** `test_a_new_node_copies_a_sound_peers_window`, which is expected to fail.
