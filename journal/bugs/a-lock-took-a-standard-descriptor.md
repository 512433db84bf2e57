# A directory's lock could take the number of a closed standard stream

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** In a program that embeds the engine and has closed its standard output, a locked directory was open as descriptor 1.
Reopening that stream would have dropped the lock.

**Cause.** [Files were moved](a-data-file-took-a-standard-descriptor.md) above the standard numbers, but directories were not.

**Fix.** They are too.

**Test.** `RealFiles.NoLockTakesTheNumberOfAClosedStandardStream`.

**Cost.** None.
