# Searches needed versions that their answers did not

**Found by** independent model testers of syncing and of sealed files.

**How it showed.** A receipt below a gap was `pruned`, though the node proved its transaction. With the cold volume away, a receipt four versions old, its payment's retry and a time of seconds ago were `unavailable`.

**Cause.** The searches for a time and for a receipt saw only the newest span, and gave up at the first version that they could not read. Both began with long strides.

**Fix.** Both use `FindRise`. It goes down from the newest version through every span, with strides that grow at most 17-fold, and searches on both sides of what it cannot read. A refusal names the versions that are lacking.

No consistency proof crosses a gap, so clients could not tie a time below one to the newest version. They now accept it if both certificates are of one era and epoch, which has only one history. That holds for a time of an earlier era too, since a node confirms every version that it serves under its newest certificate.

**Tests.** The `RiseSearch` tests, `test_times_and_receipts_are_found_below_a_gap` and `test_so_is_a_time_of_an_earlier_era`.
