# Checking that history outlasts every step

Testers found about thirty ways in which 0.4.0 lost history. The model test and the simulation had found none. Both believed a node's status, rarely sealed a file, and never
restored over a node's history. A peer that supplied the lost versions again also hid the loss.

Both now keep an **inventory**. A node owes each version that it has listed, until its retention, `history drop` or a new disk takes it. After every step each owed version is read and compared
with the model, or else backed up from where it is set aside.

| | The model test | The simulation |
|---|---|---|
| Reads | The running node, through the API | A copy of the disk, as a kill would leave it |
| A destroyed file | Is mended from a peer, or put back | Is put back in the copy alone |
| A size | Takes nothing of a history that fits | Takes only the oldest versions |
| On 0.4.0 | `resync_last_copy`, `lose_markers`, `run_clone` and `lose_catalog` fail the rule `kept` | 11 of the seeds 800 to 819 failed rule H1 |

## What the simulation excuses

A model reviewer showed that the first excuses could hide losses. Each is now narrower, and a test plants a loss beside the first two.

| After | It excuses | It once excused |
|---|---|---|
| A resync that a peer vouched for | The versions that the log says there was no room to seal | All since the last snapshot, and any damage meanwhile |
| A destroyed file | A missing file of that store, until the node has the first again | Any missing file, for the rest of the run |
| A disk that came without some files | Missing files, in the last `verify` | All of that `verify` |

The model test owes no set-aside version that a window had already given up, which hides nothing that was owed.

## Options that lost

- **Owing a version as a network, and not as a node.** That passes while any peer keeps everything, which is why the losses had gone unseen.
- **Adding the new steps to every simulated seed.** It would have changed what the existing seeds play, and an inventory makes a run several times as long. The seeds from 800 in each thousand have them instead.
  Those runs leave out doubled keys, wrong execution and flipped bits.
- **Reading set-aside versions as served ones are read.** A range that was split has no state of its own, so that failed on ranges which a backup saves whole.

## What the first runs found

About 150 episodes and 600 simulated seeds found these, after the testers' bugs had been fixed. Each of the first four has been fixed.

- A discard beside a lost sealed file left a hole that nothing mended.
- A restore listed files that pruning had deleted.
- A backup of a set-aside range with no certificate did not restore, even with no damage.
- A leaver took along the last copy of what it had set aside.
- [A catalog that is lost in mid-pruning](../bugs/a-catalog-lost-in-mid-pruning-strands-whole-tables.md) made whole shards count as damaged.
- A node that prunes, is restored to an earlier version and at once takes a snapshot, can list versions whose state it lacks. That was seed 1939.

Two [false alarms](../bugs/the-inventory-owed-what-a-resync-could-not-keep.md) came later.
