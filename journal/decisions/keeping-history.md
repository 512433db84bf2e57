# Keeping history

**Problem.** Release 0.2.0 had one answer to whatever a node could not replay or mend: discard the stores
and take a snapshot. Tried as an operator would, that lost history for the whole network in three ways.

- One flipped bit on the only node without a retention window wiped it.
- So did a lag of `replay_limit_versions`, which is three to seven hours.
- Resyncing four validators in turn left nobody with version 1, since each served long before it had filled in.

The next step was worked out from eight booleans, one of which three different causes could set.

## What a node does when it cannot go on

| Option | |
|---|---|
| Take the snapshot if some peer holds the old range | A race between two such nodes, decided with no operator present. It also spends a replica's worth of safety on a flipped bit |
| Take the snapshot beside the old history, with a gap | The right end. It needs a format in which ranges stand alone, since an archive must now end exactly at the floor |
| Move the old stores aside | Doubles the disk at the moment of trouble, and nothing can read them |
| Halt | A halted node serves no peer and no backup, and cannot notice that a holder has come back |
| **Wait as `stranded`, still sharing what it has** | Needs an operator in the worst case, and says what for |

The price is availability: a node without a window, among peers with short ones, no longer comes back alone.
A node with a window does, since a snapshot at least a window past its commit point deletes nothing that it
promised to keep. The state machine passes that bound to the sync as its lowest acceptable version. One test
walks every path that reads no request from the disk, and finds no other way to a deletion.

## Checking a resync

Asking the peers and then discarding is not enough: two nodes that ask at once each rely on the other. So a node
first answers "discarding" to everyone, and counts only answers to questions that it sent afterwards. Whoever
announces last sees all the others' announcements, and so cannot rely on them.

A request on a stopped node may be a week old, so the node checks again when it starts. If that fails, it could
wait or withdraw. Waiting leaves two such nodes waiting for each other, with the ledger stopped, so it withdraws.

## Counting holders

Having everyone ask everyone would open 90,000 connections among 300 members. Instead each member swaps its whole
table with one validator a second, over connections that exist anyway. An entry is about 15 bytes, so that is
4.5 KB a second each way at that size. Those figures are reasoned, not measured. Rumours feed only reports and the choice
of whom to ask. The same message carries the genesis and whether the sender serves, which is all that the check of
version 0 and the cause of a stall need.

A stalled node still shows `serving`, because it still answers reads and programs wait for that word.

## What we had wrong

- We took the engine's repair to be harmless when it fails. It falls back to rebuilding a whole store after checking
  that peers reach back to the first version, and an empty first version passes that check with no peer. With one
  empty block before the flipped bit, the new test could read 0 of 101 versions. It now probes the first version that has transactions.
- With the discarding gone, 6 of 84 bits flipped on the only full node still stranded it. All were in the index of the
  opening state, which its peers had pruned. That state is in the genesis file, so a repair now takes it from there, and none of 84 did.
- The engine also deleted an attached archive that would not open.
- Filling in history first checked the free space every 32 versions. On the simulated disk that let it come within
  12 KB of full, since each version pads a sector in 22 stores. The stride now follows the margin.
- Pausing the fill-in when space is short would keep its progress, but also the space that commits need next. It deletes instead.
