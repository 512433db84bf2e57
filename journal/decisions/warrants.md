# Validators check a new term

**Problem.** A study patched only the stub, and forked four honest validators: it showed a certificate to one, took a new term, and ordered another block there.
`verify-proof` accepted both. Validators never checked what a term inherited. The goal was that a stub may delay or censor and nothing worse, at no cost to an ordinary commit.

## What a stub's word decided

Signing the grants closed only the first row. The others were found by going through every field that a stub sends.

| The lie | What it did | Now |
|---|---|---|
| A term that drops a certified block | A fork | Each validator works the inheritance out from a quorum's signed grants |
| Another chain within one term | A validator checked each version's block, but not that its parent was the one that it had logged. It also signed whatever header the chain then held | It checks both |
| Two blocks in one term, then a new term | "The highest term" no longer names one block | See below |
| Second grants that are asked for one by one | While disks are lost in turn, a warrant is gathered that no quorum ever held | Tickets, below |
| A fence | It voids certificates, and halts their holders | Only as far as the warrant bears it out |
| A bulletin, a claim or a forged certificate of the last term | No term could follow, for good. A new era also drops a change of validators | Bulletins need a warrant, such a certificate is checked first, and claims have a ceiling |
| A healer's second question | It raised the term at will, from a follower too | Only validators may put it |
| A seat of the highest number | Validators synced it, and its key could never take another | A stub's seat must leave room for 2³² more |
| A place that holds another transaction | The client got that one's receipt, so a payment that never ran was `ok` | The node compares the bytes |

## How validators learn the inheritance

| Option | |
|---|---|
| Each validator keeps its own last vote as a lock | It cannot know when to let go, so one vote for a block that lost would silence it |
| Each asks a quorum itself | A round trip more in each change of term, and 14,400 messages at 120 validators |
| **The first bulletin carries the second grants** | Chosen. No crossing is added. A grant signs its commit point's hash and not its certificate, since validators are trusted |

Followers check too. Otherwise one bulletin of a very high term would make them deaf to every honest stub.

## Proving that there were two rounds

| Option | |
|---|---|
| Sign the list of boot ids | **My first design, and wrong.** Any answer shows a boot id, so the list proves that the processes ran together, and not that they had granted. The model forks it with two terms |
| Sign first grants too, and check a quorum of them before granting again | Twice the signatures, and the check is on the way of the second round |
| **A secret ticket in each first grant** | Chosen. It is a hash of the validator's key, boot id and term. A list that holds it was made after that grant was durable |

## Two blocks in one term

I first took the block with more holders, as Fast Paxos does. That needs every voter to remember. With four validators, three vote for X and one for Y. One of the three loses its disk and another is down,
so X and Y have one holder each, and nobody who is up can tell. So the rule asks which block *may* have had a quorum, and waits while both may. A quorum of validators that can vote always settles it, and so does hearing everyone.
Only a stub that has lied can cause that wait. A healer needs the same rule, since what it adopts counts as its vote.

## The model

`liars.cc` has four validators, two blocks and two terms, with any number of old images in turn. Its 1,103,429 states hold no fork, and each of its six clauses is needed.
A first version also had plain restarts, votes in the last term and any number of rolls, and passed 8 million states with no end in sight. Three terms did not fit in 6 GB.
The simulation's liar has only real grants and votes to work with. It plays each row above, and then seeded runs of random claims, branches and certificates among restarts and lost disks.

## Cost

An ordinary commit sends and signs nothing more. Its node compares each submission with its place, and looks up two hashes for each vote.
A change of term has the same crossings. The stub checks each second grant as it comes, and each relay checks the warrant before it passes that on, which is twice on the way to the last validator.

| Validators | Blocks in each vote log | Checking, on one core | Bytes, plain and packed | A certificate, for scale |
|---|---|---|---|---|
| 120 | 6 | 3.4 ms | 41,161 and 7,347 | 2.1 to 2.9 ms, 5,482 bytes |
| 120 | 64 | 3.5 ms | 365,323 and 9,744 | |
| 300 | 6 | 5.7 ms | 101,942 and 17,974 | 5.4 ms, 13,356 bytes |
| 300 | 64 | 9.5 ms | 906,344 and 20,680 | |

Each time is the best of 20, in processor time on a busy machine. Grants list nearly the same blocks, so the bulletin's usual compression does what a table of blocks would have.
With 120 simulated validators (`wide_area healthy`, one seed), the median stayed at 297 ms and the p99 went from 324 to 326 ms. A change of term at that size was not timed from end to end.

## What still rests on a stub's word

| | Why it stays |
|---|---|
| That a quorum has committed | Proof would be a second quorum of signatures for each commit, which doubles what every node checks. The block is certified and cannot be undone, but a fresh read elsewhere may lag it |
| A refusal | The stub has the transactions, and nothing stops it from ordering them later. Numbered ones run once at most |
| Seats | A vote is signed by a key and not by a process, so no certificate shows which process cast it |
| The end of an era | Refusing the last term would turn used-up terms into a stop for good. At 31 terms a second, the second half of an era takes three days |

## A stub that orders nothing

Its heartbeats kept the standby waiting for ever. Now a node whose submission has waited 10 s with nothing ordered complains, and a standby claims if a quorum has committed no more than that node.
Complaints from a third of the validators, as for a refused block, would miss a ledger whose clients all use one node. A stub that serves some nodes and not others keeps its term, and one that lies can claim the term back.
