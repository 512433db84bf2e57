# A replay whose receipts were pruned never ended

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** The Go manual's loop called `Settle` for ever. In both clients, a replay of which only the start was used and pruned blocked its sender for good.

**Cause.** No node can show what used the numbers, and the clients had no ending for that. Any plain error would have said that the batch did not run.

**Fix.** Go ends with `ErrForgotten`, and a `duplicate` receipt for each operation, so that none looks unpaid. Python raises `ForgottenError`. That is a kind of `UnsettledError` with the pruning as its cause, since the manual of 0.4.0 tells programs to look for exactly that.
A partly used replay stays a doubt, since its start may be a conflict. Its caller can now replay the rest alone. The first fix let plain submissions pass too, and a tester showed that a like payment then took the rest's number, so that two were reported and one ran.

The outcomes themselves cannot be recovered: the state keeps only a name's last number.

**Test.** `tests/e2e/test_blocked_senders.py`.
