# A whole block that the stub kept sending back held up a node's other submissions

**Found by** a model that read the fix for [a payment that passed a whole block](payment-passed-a-whole-block.md).

**How it showed.** At a node that lagged by more blocks than the stub remembers, nothing behind a whole block was offered until the block's deadline.

**Cause.** The stub sends such a block back to be searched further. Each new offer reset the half second for which it may hold others up.

**Fix.** That time now runs across its returns, and starts afresh only in a new term.

**Test.** `Laggards.AWholeBlockThatTheStubKeepsSendingBackHoldsUpOthersOnlyBriefly`.

**Cost.** Such a block ends as `unavailable`, since it was offered. A retry with its request id is safe.
