# Pruning without old logs

**The problem.** Pruning wrote a shard's new base by rewinding its pages through the log to the floor. Once logs end at a horizon, a floor that is more than
two minutes old has no log. Reading also showed two rules that had become ways to lose data: sealed files were all deleted on a nearly full disk, and tables
were deleted when a gap cut them off from the floor, though they may hold the only copy of a current large value.

## The form of the floor's snapshot

| Option | For | Against |
|---|---|---|
| A sealed snapshot, as first designed | Compressed, with parity | A shard would need a base with no data, which every read, check and repair would have to know of. A window shorter than the sealing interval would still need the old way. Not built |
| **A base, whose entries come from the sealed stack** | Every shard always has one, and only the source of `Rebase` changes. It reads sequentially, where the old way read every page | No parity, and no compression |

The floor's frame may be gone, so such a base knows only a lower bound of its log position, from its table's span. Chains then forget a little less than they could.
A table or snapshot expires only at or below the base. Their bytes count towards whether a new base pays, so none lingers. That one rule replaced three.

## Retention by size

| Option | Why not |
|---|---|
| Limit the directory's size | Files go some time after the floor passes them, so the floor would rise again and again for the same bytes. A state larger than the limit would delete all history |
| Convert the size to versions by their mean size | One burst of large blocks would make it wrong by their ratio |
| **Limit what the versions above the floor take** | Chosen. It is a binary search over the catalog and the logs' own positions, with no feedback |

With a limit of 6 MiB and 100 KB versions, the whole directory stays between 4 and 8 MiB in `Retention.ASizeKeepsAboutThatMuchHistory`.
A size never licenses a snapshot in place of what a node holds, since the node cannot know the size of versions that it lacks.

## A full disk

- Sealing used to stop a tenth short of a full disk, as it only added bytes. It now frees them, so it may use half of the reserve, and its ranges shrink to fit.
  The design had the reserve hold a whole range, a 32nd of the memory, which would have made it eight times as large on every node. Merges and snapshots keep the old margin.
- We expected the reserve to be enough for the catalog that retires expired files. The first test failed: the reserve frees one inode, and a catalog takes two.
  Expired records are now deleted before the catalog when there is no room for it. The reserve also grows with the catalog.
- A volume of shards alone has a reserve of its own. If it were released like the main one, commits would use it up before an operator set a window.
  If commits needed it, a volume with one shard would stop at a third full. So it is taken only as far as there is room, and lent only to pruning.
  Its size [counts large values too](../bugs/a-shards-reserve-ignores-large-values.md).
