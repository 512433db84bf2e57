# Agreement: terms, the vote log and retries

docs/design/agreement.md states rules A1 to A7. These are the choices made inside them. Unless a figure is quoted, an
option was reasoned about and not built.

## One loop, and level-triggered parts

A replica has votes, terms, catch-up, rollback, sync, repair and halting, and any of them can
interrupt any other. A lock for each part would have made their interleavings the hard problem.
Instead every part runs on one loop that never waits for the disk or the network, and each has a
`Drive` that looks at how things stand and does what is next. No part reacts to an edge, so a lost
message or a failed job needs no handler of its own.

The cost is that a certificate check, 3.6 ms of CPU at 120 validators spread over the engine's
workers, holds the loop. A relay forwards before it checks, so only its own next vote can wait.

## Blocks prove themselves

The first plan signed each block, and had separate paths for a proposal, a re-proposal, a block from a
peer's vote log and a block from history. But a block's hash covers its parent's, so one trusted
(version, hash) proves everything behind it. Blocks now go into one pool, whoever sent them, and only
the stub's newest head or a certificate pulls them onto the chain. A head in term T thereby orders its
ancestors in T too, and the validator logs them all again under T before it votes. That is gap 37's
parent rule with no code of its own.

The same fact makes A4 stricter than written. Equal block hashes mean equal histories, so a header that
differs in its parent alone is also a mismatch. Otherwise a node that went wrong at a version whose
certificate it never saw could not halt.

## The vote log is rewritten, not trusted

No overall marker covers the vote log, so after a kill or a failed sync its last frames may read back
and still not be on the disk (gaps 18 and 19).

| Option | Why not |
|---|---|
| Sync again at start | A failed sync is never retried, since the second one lies |
| Append a checkpoint, and record elsewhere where it starts | A second durable file, with the same problem |
| **Write everything into a new generation, then remove the old** | Chosen. The same step trims the log and recovers from an error |

It holds only uncommitted blocks, so a rewrite is small. The block's sync overlaps its execution.

A flaw found by rereading the code: a rotten sector in a middle frame looked like a torn tail, and later votes
were forgotten in silence. A frame beyond the break now marks the validator as lost. Damage to the very
last frame, and an old disk image, still cannot be seen, and count against the limit of a third.

Forcing a new term at every restart would cover those two. It was rejected because 39 validators
coming back would cause 39 changes of term.

## Asking before claiming

With bare A3, a standby that is cut off from the first stub takes the term, the first is refused and
takes it back, and so on every second. So a stub first asks whether a quorum hears another, and the
stubs claim from disjoint sets of terms, so that two claims at once cannot split the validators.

## Retries

Within a term, a node numbers its offers and the stub takes each once, in order. Across terms the stub
remembers nothing, by design.

- **Numbered transactions** are offered again, and a `duplicate` is replaced by the original receipt.
  Filtering them before ordering would keep duplicates out of the ledger, at the price of a state read
  for each client of each submission. Retries are rare, so they pay instead.
- **Whole blocks** must give the same roots as `replay`, so they cannot carry a nonce. The client names
  a version that the block must follow. The node searches its history after that, and the stub its own
  chain, which holds every block that can still commit.
- **Unnumbered transactions** could be searched for in the same way, but two clients' equal transfers
  would then be taken for one. When their fate is unknown they fail, and say so.

## Fresh reads

Taking the highest marker of the first quorum to answer lets one lying validator stall every fresh
read. Any quorum will do for A7, so the target is the quorum-th lowest answer, and falls as more come.

Having the stub ask on everyone's behalf would spare each reading node its 120 messages. But reads
would then stop with the stub, or need both paths. Questions are instead spaced to 10,000 messages a
second, and shared.

## A stall that was found by reading

A validator that gets an old term's certificate after granting a new term commits, and then has no
reason to vote. If the quorum needs it, and the ledger is idle, the version is never certified again.
It first handed over the certificate only when reminded, but it is not late, so it never was. It now
does so whenever a bulletin shows the stub to be behind it.

## A stall after restoring a whole network

The end-to-end test of that restore hung once. The backup's certificate was of term 5, the new vote
logs were empty, and the stub took term 3. A node follows no stub whose term is below its newest
certificate's, so nobody voted, and nobody refused the stub either. The test had passed only while the
first network happened to end in a term no higher than the second began in. A validator now raises its
term to its newest certificate's, and a new test runs the term up before it takes the backup.

## A stub that is heard but hears no quorum

It kept its term for 2 s, and validators then took another second to miss it, so commits paused for
3.1 s against 1.1 s for a dead stub.

| Option | Result |
|---|---|
| Give up sooner, or fall silent sooner | Reasoned only: it would have to be after 0.7 s, and a starved network's ballots are further apart than that |
| Give up after 2 s, and say so | Reasoned only: still over 2 s |
| **Appeal after 1 s, to a standby that claims only if it hears a quorum promptly** | Chosen. It compares two stubs, and so needs no guess at how slow a network may be |

With four validators on one machine at 500 tx/s, the longest pause fell from 3.1 s to 1.3 s, and from
3.0 s to 1.2 s when the stub lost two of the four in both directions. One run each. The appeal is a
new kind of message, between stubs only. A standby of an earlier release drops it, and takes over as before.

## Halting again after `outvoted`

Nodes that are cleared within 2 s halt again, because the stub's term lasts that long and it repeats
the split votes. That is left as it is. The votes are real, they are for the same block, and A4 has no
expiry. Nor could the version be certified in that term, since a validator's first vote is its only
one. The runbook has the stubs restarted first.

## The complete searches

These searches of the model are complete, at four validators and one version, and find no violation.

| `build/check_agreement ...` | Covers | States |
|---|---|---|
| (nothing) | Two terms, and any number of disks emptied in turn | 6,914,825 |
| `begun images` | Old images too, once term 1 is won | 15,030,343 |
| `terms=1 restarts` | Restarts that drop an unsynced term | 3,731,302 |
| `begun forks-only lost=2` | Two empty disks at once, for forks | 5,268,681 |
| `begun forks-only extra` | Rounds that take more than a quorum's answers, for forks | 1,832,776 |
| `begun forks-only fences` | No term's fence voids an earlier term's certificate | 1,900,861 |
| `begun forks-only pins` | No pin keeps a validator waiting, within the limit on faults | 1,412,823 |
| `settled lost=2 losses=2 images forks-only pins unpinned=1` | Two old or empty disks at once after an acknowledgement, and one validator with no pin | 13,834,784 |
| `begun superseded losses=1` | A superseded process that runs on, and one emptied disk, for forks | 64,429,942 |
