# A given-up history returned after a second loss

**Found by.** An independent model tester of the changes to permits and fences.

**How it showed.** The network went back from 40 to 10 without one validator, and on to 15. The three others
then lost their disks, followed the fourth to 40, and the follower that held 15 halted.

**Cause.** Only validators pass fences on, and blank ones followed every report.

**Fix.** A permit carries the fence that the command found in the nodes' files, or that a restored commit
point of a later era stands for. Among too many blank disks a validator follows no report before it has a
permit. A node that meets a contradiction from an earlier era fences it off, and does not halt.

**Test.** `test_the_old_history_does_not_return_after_a_second_loss` in `tests/e2e/test_given_up_history.py`.

On other machines it [returned all the same](remote-permit-revives-given-up-history.md).
