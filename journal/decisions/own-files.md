# Knowing which files are the node's

**Problem.** The engine took a folder's name as proof that it owned what was inside. Scripts on real
processes showed the results. A first start removed an operator's `archive/`. A resync followed a
link and deleted the backups beside a store, and halted on a store that was a mount point. A validator
whose files were deleted went on voting into a log that had no name.

## What may be deleted

| Option | |
|---|---|
| A list of the files that were written (*reasoned*) | Exact, but each checkpoint would need one more synced write, and existing directories have no list |
| Check each file's label before removing it (*reasoned*) | Page files have no label, and a damaged file could never be removed |
| Refuse links and mounts (*reasoned*) | Breaks set-ups that work |
| **Exact names, and leave the folders** | Needs no change of format. A copy of another ledger under `archive/` has the same names, so its marker is read first, and a first start refuses to adopt one |

The state's own removals matched by prefix, and would have taken `pages_000001.bak`. They now share the exact test.

## Noticing a lost file

| Option | |
|---|---|
| inotify (*reasoned*) | Has limits for each user, misses a lazy unmount, and has no simulated form |
| The link count of open files (*reasoned*) | Misses renames, unmounts and closed files |
| **Compare the file at the path with the one that was opened** | One `statx` after each sync of a log or the marker, so nothing is promised from a lost file. A background pass covers the rest |

An inode's number is soon used again, so a file's identity includes its time of birth.

## Volumes under systemd

`ReadWritePaths` binds a directory onto itself, so asking whether a path is a mount point gave the
wrong answer both ways. Comparing device numbers with the parent's would refuse a real bind mount
from the same device. So the node reads the mount table, and looks through any mount that shows
what its parent would have shown there. The shipped unit, under Debian 12's systemd 252 in qemu:

| `storage.volume` | `ReadWritePaths` | Before | After |
|---|---|---|---|
| Mounted | The volume | Runs | Runs |
| Mounted | A folder in it | **Refuses** | Runs |
| Not mounted | The mount point | **Runs on the root disk** | Refuses |

An empty replacement for a store's volume cannot be told from an unmounted one. Letting `resync`
decide would write under a bare mount point, and discard 21 good stores. So every command refuses in
the same words, and creating the store's folder is the operator's answer.

## The reserve

It was a file of written zeros. On XFS, `cp` shared its blocks with the copy, so giving it up freed
nothing, and recovery on a full disk failed. It is now allocated and never written, and XFS does not
share such blocks. For file systems that do, the engine asks each second how much removing it would free.

## Pruning

A new base is read back and hashed to its root, since checksums alone would pass a wrong value that was sealed.

The first guess at why retention stalled was its rest of three times the last pass. With that bounded,
a node with a window of 40 still held 488 versions, and up to 583 with no fault at all, at 50 versions
a second on a busy disk. The floor waited for a pass over all 16 shards. It now moves between shards.
