# `submit --as-blocks` ended in doubt after a pause

**Found by** a model that read the command.

**How it showed.** The command's output was blocked while other senders took the ledger past its retention window. Its next line ended as
`unavailable`, "they may have run", though no node had offered it.

**Cause.** Each block named the version of the one before it, and a node must search all that has come since for an earlier copy.

**Fix.** After a pause of a tenth of a second, a block follows a fresh version. It has not been sent yet, so no earlier version can hold it.

**Test.** `test_a_file_of_blocks_goes_on_after_a_pause_that_outlasts_retention`.

**Cost.** One more read after each such pause.
