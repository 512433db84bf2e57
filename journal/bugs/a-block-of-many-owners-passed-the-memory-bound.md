# A block that named many owners passed the memory bound

**Found by** an independent model tester of the settlement rules.

**How it showed.** A block within the limit wrote under 150,000 prefixes, each with an owner of 16 keys. A node of 256 MiB reached 325.

**Cause.** A block's cost counted an asked owner as a key with no value. The value has up to 514 bytes, and was held in its page, in the block's reads and in the block's state.

**Fix.** Each distinct prefix costs 1,024 bytes more, and the state points into the reads. A charge for every mention would have refused 100,000 transfers between a few banks.

**Failed attempt.** `restore` at first judged old blocks by the new cost, so a backup of 0.4.0 needed more memory than its nodes had, as an independent model tester showed. It now leaves that charge out.

**Tests.** `BlockLimit.EachOwnerCountsOnceAtItsLargest` and `BlockLimit.ABlockThatWasOrderedBeforeOwnersCountedStillRuns`.

**Cost.** A block holds about half as many tiny writes under distinct prefixes. `submit` adds up its lines' own costs, so it splits a little sooner.
