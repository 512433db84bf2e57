# Searches needed versions that their answers did not

**Found by** independent model testers of syncing and of sealed files.

**How it showed.** A receipt below a gap was `pruned`, though the node proved its transaction. With the cold volume away, a receipt four versions old, its payment's retry and a time of seconds ago were `unavailable`.

**Cause.** The searches for a time and for a receipt saw only the newest span, and gave up at the first version that they could not read. Both began with long strides.

**Fix.** Both use `FindRise`. It goes down from the newest version through every span, with strides that grow at most 17-fold, and searches on both sides of what it cannot read. A refusal names the versions that are lacking.

No consistency proof crosses a gap, so clients could not tie a time below one to the newest version. At first they accepted it if both certificates were of one era and epoch. But machines that are put back make two histories in one era. A node confirms every version under its newest certificate, so clients now prove that those two certificates are of one history.

**Tests.** The `RiseSearch` tests, and those of gaps in `tests/e2e/test_statement_periods.py`.
