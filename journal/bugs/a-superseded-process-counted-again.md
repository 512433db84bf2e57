# A superseded process counted again, and forked the ledger

Below, `a'` is an earlier process with `a`'s key. Everyone else has heard of `a`'s seat, so the manual said that `a` was no longer lost.

**How it showed.** The model found the first case. Asking who else could lack a seat gave the other three. Each was reproduced on the node in the simulation.

| Case | Cause | Fix |
|---|---|---|
| `d` misses a commit and restarts, and `c` is emptied. With `a'` they heal, and acknowledge another version | Seats were only in memory | Each seat goes into the vote log as soon as it is heard |
| The same, but `a` has restarted and `d` has not. Told of `a`'s newest seat, `a'` heals again, and counts meanwhile | A seat named only the process just before it | It names that process's whole seat. A healed process stands down if that is above its own |
| A stub wins a term between `a`'s two rounds, and misses the seat. It counts votes of `a'` that `a` never adopts. In the model, one emptied disk then forks | The second round closes only the terms that the first heard of | An answerer says that it gave such a grant, and the healer begins again |
| A follower misses two takeovers in turn. With `a'`, `b'` and a lagging `d`, it gives a stale read | Followers learnt seats only from a term's first bulletin | A reader's question carries a checksum of its seats, and a validator with others lists them |

An emptied disk, an old image and a restarted stub needed nothing more. Each learns the seats from a quorum, and once seats are stored every quorum has them.

**Options that were rejected.**

- Seats in the pin. That is written once a second, and may fail without stopping votes.
- Syncing a seat before answering a second round. Validators with full disks must answer, and the one that matters is outside the healer's quorum anyway.
- Telling a stub of a late seat, with no new term. It may have counted a vote by then.
- Letting an outranked process heal only from a quorum of others. A dead process's seat would then stop a network with one validator down.

**What remains.** A validator that crashes between hearing of a seat and syncing it is like one that never heard, so the key counts as lost until all have stored it.
An earlier process that heals again cannot be told from a start on an old disk. It does so if it is restarted, or if the two took their seats at one moment, so that neither names the other.
A process could also [stand down for nothing](dead-processes-stood-a-validator-down.md).

**Tests.** `Seats` in the simulation has a test for each case. The model has `store-seats` and `seat-before-grants`, each with a schedule that forks without it. It has one doubled key and one takeover,
so it does not cover the second case or the fourth. `twin losses=0` is complete, with no fork in 81,322,794 states. Two searches with restarts and a lost disk found none in 17 minutes, and did not finish.

The random simulation now doubles keys, and lets the superseded process back in. Its oracle objects to a quorum that needed that process, and to a validator that forgets a seat.
Only the second check caught the old node: a sweep of 200 s without it found nothing.
**Cost.** One small write to each vote log when a validator starts, about 11 more bytes for each seat in a list, and about 10 in a reader's question.
