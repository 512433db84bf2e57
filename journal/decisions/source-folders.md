# Folders that show the design

## The problem

`src/cli` had 14,000 lines, and most were no command line: it held a member's process, its configuration, the benchmark and the chaos runs.
`src/replica` was 123 files in one folder, and the stub linked all of it for the sake of the wire and the certificates. A reader could not
tell from a folder's name where a change belonged.

## Options

| Option | Outcome |
|---|---|
| Only subfolders, within the old modules | A throwaway script moved 269 files so. Nothing would stop the stub from using the replica, or a node from using the test tooling |
| New modules too: `protocol`, `node` and `lab` | Chosen. Each is a CMake target that links only those before it, so a call in the wrong direction fails to link |
| Moving files as work touches them | Every branch would then have had to follow every other's moves |

It was done in one step of 317 files, before any other change. The commit and recovery core, the log and the simulation kept their shape.

## What the move showed

Only three calls pointed the wrong way. Parsing a whole number went to `base/text`, founding a ledger to `node/config`, and the options that
name a target to `cli/common`. The commands of `lab` stayed in `cli/lab`, since they parse and print.

## Left as it was

`src/protocol` still uses the namespace `replica`. Renaming it would have touched most lines that name a message.
A node's side files (`permit`, `fence`, `halted` and the rest) are read through `SideFiles`, whose header has the one table of precedence. Each keeps its own codec, since their formats are released, and the engine must read a restore's record without the replica. Reading all seven at once lost, because a permit is looked for again while the node runs.
