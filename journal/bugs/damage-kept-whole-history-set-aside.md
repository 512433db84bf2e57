# Damage kept whole history set aside

**Found by** a known issue of 0.4.1, and by reading the code for other ways in which whole files go unserved.

**How it showed.** In two ways, each after a resync or a restore, once every peer had pruned the versions.

- A range that had lost its first state was not served at all, though it had later snapshots of every shard.
- If the records were lost at the version where a range met the node's new history, none of that range was served, and no other range could be proved by a peer.

**Cause.** A range was adopted whole from its first version, or not at all. And a proof from a peer was only tried after every join had succeeded.
The last version of a file was also read from the start of the next one, so a lost file cost its whole neighbour a version.

**Fix.** Once a range has proved to be an ancestor, it is split at the first version for which it has every shard's state. The upper part is served. The lower stays set aside, and is served too if a peer ever gives its start.
Damage in a join no longer stops the proofs, and a version is read from its own file if the next cannot be opened.

An [earlier attempt](some-set-aside-history-is-never-served.md) at the split was withdrawn for three reasons. A table that spans the split is now [copied without its records](a-restore-left-part-of-the-window-unserved.md), so both parts have it.
The version at the split keeps its records in both parts, if they are whole. And the split is the code of an ordinary join, which is now swept with faults.

**Cost.** A split writes one snapshot of the state, and waits while that would take the room that commits need.

**Test.** `SetAside.WhatFollowsItsLostFirstRecordsIsServed`, `Rejoining.ARangeWithNoFirstStateIsServedFromItsNextAndLaterAsAWhole`, `SplitSweep` and `Landmarks.RecordsThatAreLostWhereTwoRangesMeetCostNoEarlierVersion`.
