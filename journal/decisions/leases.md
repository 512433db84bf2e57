# What a lease may cost

**The problem.** A lease keeps a peer from pruning, and 0.3.2 bounded it only in time. With 2,000 transfers a second, validators grew by
1.8 MiB a second under one lease. Volumes eight times the size of their window filled in under four minutes, which is less than one term.
So even a follower that was killed could [stop the ledger](../bugs/full-follower-stops-network.md).

**The rule.** The peer's safety rests on nothing that the holder does. The holder's good manners only save the peer some space.

## At the peer

Only the last option was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| A shorter term, or a lower limit than 24 hours | No time suits both a small busy disk and a sync of terabytes |
| A limit in versions or bytes, as a setting | It ends healthy syncs on roomy disks, and a wrong value still fills one |
| Break leases when the disk is full | Too late by itself: commits have stopped, and a shard needs room for a new base before it frees anything. Kept as the second line, for quotas and inodes, which free space does not show |
| Break at a share of the whole engine's size | A small store on a small volume of its own would look short for ever |
| **Break when a store's own volume has less free than that store may need** | Chosen. It needs no map of which folders share a volume |

A shard needs three times its size: a checkpoint and a new base, each at most as large as the shard, and as much again for commits meanwhile. Shards are
pruned one at a time, so on one volume that is under a fifth of the state. Another store frees whole segments at once, and needs a quarter of its size
as slack. Both add two segments. These are bounds with slack, not measured minima.

At first pruning kept its usual rests between shards after a break. On a busy machine a validator's use of its 400 MiB then fell only to about 255, and stayed there for
over a minute, as new commits took what it freed. It now works without rests until those files are gone, and the same run fell to 117 MiB.

The engine does the breaking, in the pruning thread, and only when a lease is what holds the floor back. So embedded backups are covered, and a lease
inside the window is never touched. Nobody is told: the floor passes the version, and every read of it is `pruned`, a case that syncs and backups already handled.

## At the holder

The first idea was to pause the thread that renews. That was not enough, since a full node retries about once a second and each request for a chunk renewed too.
The second was that chunks should never renew. But a repair has no other way to renew. So the peer remembers each member's last 256 requests, and only a new one
counts. This needs no change of the wire.

The node, not the session, judges progress, because it catches up through other code while the session still holds the lease. Progress is a
stored chunk or a commit within the last minute. Reading a snapshot back always counts, since it reports nothing and may take long.

**Cost.** A peer that always runs below these margins keeps no version past its window, so a sync from it must finish within that window. A full
follower whose target was pruned starts over, and holds the new one for another term.
