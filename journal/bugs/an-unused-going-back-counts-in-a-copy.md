# A going back that was called off still counted in a copy

**How it showed.** A model-labelled review restored a validator with `--go-back`, set that directory aside, and let the ledger go on from the original. Put back, the copy was blank and waited, as it should.
But `cluster permit` then gave version 1 with no warning, although the follower held version 2, which was acknowledged after the restore.

**Cause.** `permit` takes the fence of a quorum's restores for the network's, so it counts nothing above that fence, in any node or pin. The fence does not say which state of the ledger the operator meant to give up.

**Fix.** The fence file carries the checksum of the pin that the restore found, as [a permit does](an-unused-permit-overrode-the-pin.md). `permit` refuses if the pin has changed since and the fence would void it.
`restore --data` knows no pin, so a validator that has one must go back with `--config`, as the manual's steps do. Honouring such a fence only when `permit` is also told to go back would have changed those steps for everyone.
The first fix refused only while a quorum had such fences. A model-labelled review found that emptying two of four validators then ended the refusals, and the other two ignored the version of their permits.

**Test.** `test_an_unused_going_back_in_an_old_copy_gives_up_nothing_newer`, which follows both ways out that the refusal names, and `test_every_unused_going_back_is_denied_even_short_of_a_quorum`.
