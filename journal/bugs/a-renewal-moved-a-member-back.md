# A renewal moved a member back to its old address

**Found by** an independent model tester of the runbooks.

**How it showed.** TLS files were put back to before a `move`. The `renew` that `status` asked for signed the old address, and clients lost the member.

**Cause.** It took the serial from the members' newest card, and the address from its own files.

**Fix.** It takes the newest card's address too, if `listen.grpc` names that. The first fix took it unless `listen.grpc` named the other, and an independent model tester of the fix showed that this strands a member with a wildcard that has returned to its old host.
Behind a wildcard it therefore takes whichever address is its machine's own, even if an old `node.toml` has the other's port. If both are, it takes the last that its folder has heard of. If neither is, as behind a forwarder, it signs nothing until `--address` says which.

**Test.** The renewals in `tests/e2e/test_moves.py`.

**Cost.** None.
