# A false node had a paid transfer called unsigned

**Found by** an independent model tester of the clients.

**How it showed.** `submit --sign` printed `ok` and `unsigned`, and exited 0, though both were paid.

**Cause.** Only the first receipt of a batch had to lie after its cover. The read that should have shown the number used could be older than the same reply's receipts. Its author then found that an old `out_of_order` record had no such read at all.

**Fix.** Every `unsigned` must lie in its place. Both outcomes need two nodes' fresh reads, each no older than the receipts.

**Cost.** A reply with either outcome takes two more reads.

**Test.** The first two tests of `test_false_validator.py`.
