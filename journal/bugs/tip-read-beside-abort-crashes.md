# A read of the tip beside a rollback crashed

**Found by** an independent model tester of the embedding interface.

**How it showed.** `ReadTip` on one thread and `Abort` on another ended the process.

**Cause.** `ReadTip` used the session with no lock, as the writing calls do, though any thread may call it.

**Fix.** It enters through the gate, like every other read.

**Test.** `AReadOfTheTipBesideARollbackGetsAValueOrAnError` in `src/engine/engine_test.cc`.

**Cost.** None.
