# Stamps on outside stores

## The problem

The commit point lies on one volume, and the bytes that it cuts lie on another. 0.3.1 and 0.3.2 guessed a folder's owner from a path, an inode, tokens, sequence
numbers and the inner stores. A copy can share them all, and each patch brought a new case: 0.3.2 shipped with three known ways to lose a store, and two to lock its owner out.

## Options

| Option | Outcome |
|---|---|
| One more sign of identity | That is how the five cases arose |
| A bound on the tail that recovery may cut | A crash can leave 64 versions, and two of the losses came through a discard |
| Compare progress, refuse in doubt, and add a command | Chosen. In a throwaway prototype the two losses that it could run kept their promise, no refusal was lost, and 18 of 39 end-to-end cases needed `adopt` |

The rule is in `placed_folders.h`. The two lock-outs are now its stated behaviour, with one command as the way out.

## What building it changed

**`adopt` does not release the stamp.** The first design did. But until the next start a released stamp admits any copy at that path, also one that is older than the
one the operator was asked about. `adopt` writes the adopting marker's own progress instead. Only a discard releases, since the store that it gives up may be too damaged for the second rule.

**Two copies for one sync.** One copy can tear, and lock its owner out. Alternating two costs one sync, but one flipped bit then lowers the stamp by a commit. Syncing both, as the
marker does, costs two. So the copy in doubt is written and synced, and the other is then written with no sync, and is the next one in doubt. A test counts one sync for each folder and commit, and no I/O with no outside store.

**A full volume.** Ignoring a stamp that finds no room, as claims did, serves a version that an older copy may cut. Failing recovery would stop the pruning that makes room.
So recovery cuts the store to the marker and deletes a stamp that it cannot raise, since a folder with none admits only a marker that it ends at. The first round then waits for a stamp, because a tail with none would lock the owner out.

**The migration keeps one inode.** A crashed 0.3.2 node has a tail, and must upgrade by itself, so its `claim` is read as a stamp. But after a downgrade 0.3.1 committed without raising that claim.
The inner stores cannot tell the two apart: one round may cover 64 versions, and reach one store alone. So the claim counts only for the directory with the inode in `owner`. That left a downgrade followed by a copy into the very same directory, so [now no claim admits a tail](../bugs/a-downgrade-leaves-a-stale-claim.md).

**`owner` stays, as a fence.** Format 4 stops an earlier release only in the directory that has it. On an older copy 0.3.2 would have found no `owner`, and taken the store. It now finds one of a newer format.

**A store that moves back in loses its stamp.** Nothing raises it there, and it would admit an old copy once the store moved out again.

## What no stamp can do

A copy at the same path with the same progress is the directory, and its recovery cuts nothing that was served. A crash between the marker and the stamp leaves one commit unguarded until the next start, but nobody has learnt of that version from this node.

## Format 4

Feature bits follow the marker's sequence number. The draft layout had two format numbers of its own, and each further option would have doubled them. It is now bit 0, and 3001 and 3002 are read as that bit.
