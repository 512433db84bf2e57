# Only retention and one command delete an archive

## The problem

Up to 0.3.2 a discard deleted the archive too, starting over called it, and four more paths deleted an unfinished archive on a peer's word: damage, a lack of room,
a full disk, and one left from before a restore. Each had to guess whether this was the only copy. More than a dozen entries in `bugs/` are wrong guesses, each fix
brought a new case, and [the last](../bugs/a-directory-with-no-version-can-lose-an-archive.md) could not be fixed that way at all.

## Options

| Option | Outcome |
|---|---|
| Record in the marker whether a discard includes the archive | Not built. It changes the format, and leaves the other four paths guessing |
| Turn the deletions off | In a throwaway prototype, the three tests of the known issue kept their promise, and twelve that expect a deletion failed. A damaged unfinished archive stayed stuck |
| That, with a repair in place and `history drop` | Chosen |

## What follows from it

- **An archive that outlasts a discard is an unfinished one.** Filling in already resumed those, so a resync now fetches only the versions since the old floor.
  Before anything is written to it, its last header must be proved against the floor's. Attaching still needs the floor's own header.
- **Archives inside it stay attached to it.** Attaching opened only one level, which had always been enough, so it now opens the rest.
- **`resync` and `restore` count only the directory's own stores.** They still refuse while an attached archive is away, since its files would come back and hide the next one.
- **Damage is mended as in any engine.** The scrub finds it, and the peers supply what is lost. After a failure the rest doubles, since each attempt may read the whole archive.
- **A window deletes an unattached archive only once it has passed its last version.** It used to do so at once, which would now turn a resync into a deletion.
- **The drop needs no request file.** The node tells its peers that it is discarding while it checks, and a crash then forgets a command that has deleted nothing.
  The durable announcement for attached archives is the marker state that retention uses, written in place before the first unlink, so a full disk allows it.
  No peer ever counted on an unattached archive, so that needs none. If a crash interrupts its removal, the rest is a damaged archive, to be mended or dropped again.
- **The drop takes `--attached` for what is served.** Deleting the unattached archive if there is one, and otherwise the attached, would make a repeated command delete more.
- **Only a running node drops.** One whose disk is full still runs, and a second path for stopped nodes would repeat the check.

## The cost

A paused archive holds its space, so a disk that fills now waits for an operator. The margin is as before, an alert comes ten minutes into a pause, and `status` names the command.
An archive that ends above the floor, as after restoring an older backup, is kept but not served, even where it agrees with the node's history.
Serving it would need a seam that is not the floor, which is not worth building for a layout that is to be replaced.
