# A change of members in the ledger's data

[The rules](changing-members.md) say what a change and a handover are. This is how execution, the stores, backups and the recovery commands came to hold them.
Each choice was made by reading the code, and none by measurement.

## Execution did not know the founders

A change needs a quorum of the present list. Later lists are in `m/members`, but the first is only in the genesis file, and headers have just its hash.

| Option | Verdict |
|---|---|
| Put the founders in version 0's state | It changes the roots of every existing ledger |
| Pass the genesis to execution | Our first plan. But backups hold blocks, and `restore --data` executes them with no genesis file. The list would also have to reach the pipeline, archives and `diff` |
| **The change carries the present list,** as `previous` | Chosen. Execution checks it against the header's hash or the stored record, and stays a function of the state and the block. It adds 3,841 bytes at 120 validators |

## The engine knows nothing of members

A block's input may name new `validators`, and otherwise its header has its parent's. The executor reads `m/members` once, when it starts, and then follows its own writes.
Reading it with each block would have given even an empty block a read. Having the engine watch for that key would have changed the headers of an embedding program that uses it.

Three places had taken any header's `validators` for the ledger's identity:

- **Snapshots and repair** compared it with the marker's. They now compare the ledger's hash, since their callers have proved the header from the genesis.
- **Sealed records** store no headers, and derived each from its parent. Sealing would have stopped for good at the first change. A version's end now has a bit for new validators, so no earlier file changes.
- **Backups** were of one ledger if their newest headers agreed. A manifest now names the founders, and holds every handover, about 14 KB each at 120 validators. One shared file would be smaller, but its loss would cost every backup.

## Rules that change under a running node

- A plan leaves out owners while the ledger has no registrar, and blocks are planned ahead of execution. Stalling the planner at a change would have worked. Instead it reads owners until the change is prepared, which needs no waiting.
- The gate on submissions remembered for ever that it had seen rules, even in a block that was later given up. It now goes by committed state alone, and looks again when the validators or the era differ.
- Whether a change is valid cannot depend on which rules a release has, or releases would fork. So execution accepts any higher number, and stops at the next block. A node refuses to submit rules that it lacks, since nothing can lower them.

`replay` refuses a change. Its one validator is not the network's, so it would record a valid change as `invalid`, and go on with other roots.

## Handovers are files beside the stores

They must outlast pruning, a resync and a restore, and be read before any store is open. The state cannot hold them, since closings are signed after the version commits, and nodes may collect different quorums.
Retired keys are erased, so nothing can sign one again, and each directory has two copies.

## The recovery commands

`permit` first finds the newest epoch, from answers, data directories and pins, and only then knows whom to ask. It takes a handover even from a member that `--without` names, since nothing overrides one.
`restore --go-back` heeds every handover that it finds, but only its own node's closing: another closer may be one that the permits will leave out (M7.2).
