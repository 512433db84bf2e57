# A large block unseated every stub on a narrow uplink

**Found by** an independent model tester of the links, in 0.3.0 too.

**How it showed.** With 7 validators and each stub's uplink held to 250 Mbit/s by proxies, a block of 30 MiB did not
commit in 56 s, and the stubs reached term 23. At 1 Gbit/s it took 6 s.

**Cause.** Heartbeats queue behind a block, and ballots answer heartbeats. So the stub took its validators for silent once it had
waited as long as one copy should take, and it sends up to 11. The next term allowed no more.

**Fix.** When ballots stop, the stub asks the validators by a message that passes blocks, and which 0.3.1 answers too. An answer counts
as hearing from one that can vote, and the question tells validators that the stub lives. Only silence now ends the term.

A stub still gives way to an idle standby whose link seems better. It then reports what its own blocks took to leave, where it used to
report 5 s, so the standby has twice that and the two do not trade the term.

**Test.** `Seconds/NarrowUplinks.*` in the simulation, with blocks that take 4, 12 and 60 s to cross.

**Cost.** The block may cross twice, once from each stub, and other payments wait meanwhile. For ten minutes afterwards the stub that
orders gives way only if it is twice as slow as that. A link whose blocks are stuck while its votes pass no longer ends the term: the
link is closed as stuck, or a standby takes over.
