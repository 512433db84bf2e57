# A read that hangs stops pruning

**Found by** an independent model tester of sealed files. It is still open.

**How it shows.** With one read of an old file of records held, a node with a window of 700 versions kept all 1,421. It went on committing and sealing, and pruned once the read was released.

**Cause.** A debugger showed the pruning thread in that read. It takes landmarks from the versions that it is about to give up, and a read of a hot file has no time limit.

**Why it stays.** Finding landmarks on another thread would not be enough. A new base reads tables on the same thread, and no file is deleted until every earlier read has ended. Each would need reads that can be abandoned, as the cold volume has. That was judged too large to be safe, and was not built. Nothing is lost, but the disk fills.

**Test.** `Retention.GoesOnBesideAReadOfASealedFileThatHangs` is expected to fail.
