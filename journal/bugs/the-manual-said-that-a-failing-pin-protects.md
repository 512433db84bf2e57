# The manual said too much of a pin that could not be written

**Found by** an independent model tester of clients' records, once.

**How it showed.** Two of four validators were put back together, one of them while its pin's writes failed, and the others lost power. The ledger then replaced four versions that the other of the two had committed and pinned. None had been acknowledged or shown to a reader.

**Cause, by reading the logs.** Two lost of four is beyond the limit on faults. The pin that lagged did not make its disk blank, so a stub's quorum counted without the one sound validator that had voted. The manual said that the network waits for permits whenever a third start from old directories.

**Fix.** Only the manual changed. A validator that can write no pin has nothing to tell an old disk from a long sleep. That is why acknowledgements and reads wait for a quorum's pins. There is no new test.
