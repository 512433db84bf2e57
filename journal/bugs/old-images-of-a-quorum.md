# Old images of a third or more lose later versions

**Found by.** A model's review of the project's records. The manual states the limit.

**How it showed.** If a third or more of the validators start from old copies of their disks at once, and make
a quorum without any that holds a later version, the ledger goes on from the old one.

**Cause.** Those validators are, byte for byte, validators that were switched off when the copy was made, and
the rest are silent.

**Fix.** None is possible. Any rule that stopped this quorum would stop the same quorum after an ordinary
power cut with one machine still down. It would take a counter that no copy includes. A node that holds the
other history does now halt before it serves, however far ahead it is.

**Test.** `Fence.OldImagesOfAQuorumGiveUpNoAcknowledgedVersion` in the simulation, as an expected failure.
