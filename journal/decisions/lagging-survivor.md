# Going on from a node that stopped in a catch-up

**Problem.** A catch-up commits each batch under the certificate of its goal, with an inclusion proof. A node that stops at
version V of a catch-up to L therefore holds no certificate of V. If it is the only survivor, everyone who hears it
[waits for L](../bugs/permit-from-lagging-survivor-never-commits.md). Release 0.3.2 denied the permit, so the ledger needed a backup although V was whole and proved.

None of the losing options was built. They fell on reading.

| Option | |
|---|---|
| Commit a catch-up only at versions with their own certificate | Peers keep only their newest. History would grow by 64 bytes a vote for each kept one, or a catch-up would have to stay in memory until its end. Directories that exist already would still be stuck |
| Back the survivor up, and `restore --go-back` everywhere | The restored marker has the same certificate, so it meets the same wait. It also needs room for a copy |
| `permit` signs a certificate of V with the validators' keys | The keys are on 120 machines. A command would cast votes that no vote log knows of |
| The validators vote on V again | They would vote on a committed version, and write a second marker for it. Both are ruled out everywhere else |
| The permit carries a fence that the node takes as agreed | In the model, one such permit makes a healthy network give up an acknowledged version |
| **The permit leaves the fence that `restore --go-back` leaves, and the stub certifies an empty block on top of V** | Chosen |

Going back already says when one node's word becomes the network's, and a fence already judges a commit point by its own version,
not its certificate's. So the certificate of L is void, and still proves V. Three things had assumed otherwise:

- A history fetch was anchored on the newest certificate. It needs only a trusted header, and `ExtendInclusion`, which restores already used, carries each batch's proof on to L.
- A grant showed only the certificate, so the stub left it out as given up. It now carries the marker's proof when the fence lies exactly at its version. In every other case it is as before.
- Nodes serve only a version with its own certificate, so no client could have brought V+1. The stub orders it, empty. Reads, proofs and backups are unchanged.

**Wrong guesses.** We expected sync to need changes. Snapshots and history already worked from such a marker, and `src/sync` is untouched.
We first meant to derive the fence's term from L's certificate, so that a late permit could void nothing new. That protects the new history, but not a healthy old one.
The first code saved the permit's fence in the `fence` file, as a restore does. In the simulation a holder of L then returned before the quorum had gone back, the survivor finished
its catch-up, and the validators waited for a version that nobody offered, with no command to undo that. So only the permit keeps that fence, and a new permit withdraws it.
A fetch that was anchored on L also held running nodes up for 15 s, and is now cancelled.

**What the word covers.** Only versions that nodes have heard of. It gives up nothing that a consulted node holds, or that a vote log or a restore's note shows a node or a backup to have held.
The survivor must have a certificate of the last fence's era or a later one, since nothing else tells its history from one that was given up earlier.
While the permit lasts, the earlier fence still filters answers and snapshots, because the new one lies beyond what that one voids.

**Found in a model's review.** The era was first checked only below the fence's version. But a certificate of L stands for a fence at L-1, so a stale node that held
exactly L-1 of an older history was gone back to. And a running survivor that took its permit first stopped reporting L, so the command on other machines
took no notice of `--go-back`. It now reads the certificate in a running node's marker too. `tests/e2e/test_permits.py` has both cases.

**Checked.** `tests/agreement_model/survivor.cc` searches every schedule of four validators and permits of two eras, in 0.1 s, and each of its four clauses is needed.
It takes a healer's second round as one step, and leaves out fetching and crashes, which the simulation has.
