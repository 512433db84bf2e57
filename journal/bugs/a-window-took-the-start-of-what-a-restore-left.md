# A window took the start of what a restore had left

**Found by** the simulation's inventory, at seed 1939.

**How it showed.** A node with a window was restored to within its history, and at once took a snapshot. Its later versions stayed set aside, and lacked their state.

**Cause.** Serving the first part of a range left the rest with no start until the node had caught up. Meanwhile the window deleted the first part, from which alone that start could be made.
This was found by reading and shown by a test of its own, since the seed no longer takes that course.

**Fix.** The write that divides a range also lists the start of the rest. Only if there is no room for it does that wait, as before.

**Test.** `DamagedDiscard.AWindowTakesNoStartFromWhatARestoreLeftSetAside`.

**Cost.** The first part is served again only once that copy of the state has been written.
