# A copy counted another node's cold files as its own

**Found by** an independent model tester of sealed history, in 0.4.0.

**How it shows.** `verify` called such a copy whole. A node seeded from one let the owner drop the only copy of 399 versions.

**Cause.** Only the mover asked whose folder it was.

**Fix.** A node leaves the versions of borrowed files out of what it tells its peers, and fails their read-backs. It does the same while the volume is away. `verify` exits as `locked` until the copy holds the folder itself, where commands that only read now look first. At first they did so for the folder's owner too, and an independent model tester showed that a stale copy then hid the real folder.

**Test.** `ColdOwner.AnotherNodeDoesNotVouchForTheFilesThatItBorrows`, `ColdOwner.ACopyVerifiesOnlyWithItsOwnColdFiles`, `ColdOwner.AStaleCopyOfItsFolderHidesNothingFromTheOwner`.
