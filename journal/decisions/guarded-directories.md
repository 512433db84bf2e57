# One guard for every writer

**Problem.** Writers trusted a path. They locked a directory once, or not at all, and then went on
deleting and creating under its name, whatever had been mounted there since. The engine compared the
directory's id at a rollback, the vote log when it began a generation, and nothing else did.

| Option (*all reasoned*) | |
|---|---|
| A check in each command, before each step | It is what there was. Every new step can forget it |
| Descriptors in place of paths, throughout `Disk` | Exact, but changes every caller and both simulated disks, and still needs a check to tell the operator |
| **A layer over the disk, which refuses changes under a path that leads elsewhere** | Chosen. The engine, the replica, `restore`, `backup create` and the commands on a stopped node all write through a `GuardedDisk` |

A look and a change are two calls, and a mount can fall between them. So the real disk also makes each
change under a locked directory relative to the lock's descriptor. The layer refuses with `io`, because
removals take `not_found` for success. The writer's last check gives `not_found`.

## Whose a folder is

A lock protects only a node that runs. For a stopped one, a folder outside the data directory names its owner.

| Option (*all reasoned*) | |
|---|---|
| A random id in the marker and the folder | A copy of the data directory has the same id, and a directory that lost its markers has none |
| **The owner's path, checked against the marker that is there now** | Chosen. A copy is told from a move, since the original still uses the folder |

Two containers that each call their own data directory by the same path, and share a store's folder, are
told apart only by the lock.

**Cost.** One or two `statx` for each file that is opened for writing, renamed or removed, and for each sync of a
directory. One descriptor for each folder that lies elsewhere.
