# A renewal moved a member back to its old address

**Found by** an independent model tester of the runbooks.

**How it showed.** TLS files were put back to before a `move`. The `renew` that `status` asked for signed the old address, and clients lost the member.

**Cause.** It took the serial from the members' newest card, and the address from its own files.

**Fix.** It takes the newest card's address too, if `listen.grpc` names that. The first fix took it unless `listen.grpc` named the other, and an independent model tester of the fix showed that this strands a member with a wildcard that has returned to its old host. A wildcard tells nothing, so there the bug is a known issue.

**Test.** `test_a_renewal_of_files_from_before_a_move_keeps_the_new_address`.

**Cost.** None.
