# Landmarks of pruned versions

**The problem.** A keeper that was away past every window holds the last copy of its history, and its peers have pruned what would prove it an ancestor.
Serving it on its own certificate [gave replaced versions](../bugs/a-keeper-served-versions-that-were-replaced.md). The keeper's disk is the same in both cases, so the evidence must come from peers.
The options were reasoned, and only the last was built.

| Option | |
|---|---|
| Stop serving it | A mere absence then puts the last copy out of service again |
| Every pruned header, or its hash | No bound, on the very nodes whose disks are meant to have one |
| A proof for each member that is away | Peers know only roughly where it stopped, and may not know the member |
| A header at each change of term, where forks begin | A node that replays does not see each term, and it would be a peer's word and no proof |
| Subtrees of equal size, with no regard to versions | More points for the bytes, but the keeper would have to hash its own part, and its last version would hardly ever be one |
| **The leaves of headers, ever fewer with age, and the subtrees between them** | Each is an ordinary bridge |

So the range is held like any other: peers copy it, `status` counts it, it is mended, and its proofs lead to the newest certificate. Nothing depends on eras, on the validators, or on why it was set aside.

The versions after the last landmark stay set aside. They border a gap that nobody holds, and widen it by a fifteenth at most. With blocks of one transaction, every one of the last few thousand pruned versions is a landmark in a young ledger.

**Cost.** Each rise of a floor rewrites a file of up to about 512 KiB, and reads one proof for each new landmark. Large blocks get fewer, to bound that reading. A failure holds pruning up for one more try, and a full disk not at all.
