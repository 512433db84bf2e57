# A data file could take the number of a closed standard stream

**Found by** an independent model tester of the core, as a lead.

**How it showed.** In a program that embeds the engine and has closed its standard output, a store's file was opened as descriptor 1. What
the program printed was then aimed at that file.

**Cause.** Only the `tallyfold` program filled closed standard descriptors.

**Fix.** The disk moves each file that it opens to a number above them. Another thread that prints in the instant before the move can still
reach the file, which only the embedder can rule out.

**Test.** `RealFiles.NoFileTakesTheNumberOfAClosedStandardStream`.

**Cost.** None.
