# A follower that took its replies slowly piled them up

**Found by** a model reader of the known issues, who built the case on a real validator.

**How it showed.** A follower asked six times for a version of 24 MiB, and read at half a MiB a second. A validator of 256 MiB
peaked at 363 MiB.

**Cause.** A read for a peer waited 5 s for the links' large messages to leave, and then went on whether or not it fitted.
Each such read left one more copy on a link.

**Fix.** If the messages on their way out still leave no room, that read is refused as `overloaded` (`LinkMemory::AwaitRoomToSend`).
The peer asks again, or asks another node. The same case peaks at 156 MiB.

**Wrong guesses.** Eight real followers behind links of 32 KiB to 512 KiB a second for each connection never held more than two copies,
even without the fix. A second guard, which dropped further copies of a block that followers ask for by message, was written
and taken out, since no case showed a need. The node's other reads still go on after the wait: a refusal there would fail a
submission that has run.

**Test.** `test_replies_that_a_follower_takes_slowly_do_not_pile_up` in `tests/e2e/test_link_arrivals.py`.

**Cost.** While one peer takes a version near the limit slowly, others cannot get such a version from the same node.
