# Healing

**Problem.** Release 0.2.0 counted a validator as lost until a new term had ordered a block, and asked the
operator to restart the stub after an old image. With the stubs stopped that never happened, while every
validator said `serving`. All four voted for version 2, only a follower committed it, each was emptied in
turn, and another version 2 was certified. Three empty disks also founded a second ledger beside a restored one.

## The rules

`tests/agreement_model` decided these. Each row is a schedule in its tests.

| Option | |
|---|---|
| A validator with an empty disk raises its own term, as in 0.2.0 | It adopts no votes, so the block is gone once the last voter is emptied. An old image does not even raise it |
| One round, which adopts the highest term and blocks | A stale read in 16 steps: an old term goes on collecting reports from validators that then forget |
| Two rounds, without boot ids | A fork, but only with seven validators, which four-validator searches had passed |
| A stub that asks once | A stale read in 32 steps: its first granter is emptied before its last has answered |
| Counting reports from any term | A stale read in 27 steps |
| **Two rounds under boot ids, for healers and stubs alike** | No violation in five complete searches of 1.8 to 15 million states |

The model was first written with packed bit fields. This one is plain, and reaches exactly the same number
of states in the four searches that both ran with the same bounds and checks.

A quorum's boot ids all belong to one moment only if the second question goes out after the last first answer. So a
late answer cannot join a second round that is under way. The round is put afresh instead, after a wait.

Round two names blocks and does not carry them. With 81 answers of up to 8 MiB each that would be 650 MiB for every
start, and a running ledger commits those blocks before the healer needs them.

## Keeping the ledger going

Every start ends a term. Figures are from the simulation, with 120 validators in one site.

| Option | |
|---|---|
| Answer round two at once | Reasoned: each start is a change of term, and starts that come faster than a stub can campaign stop the ledger |
| Back off for each healer that keeps returning | Reasoned: 39 different healers still get 39 terms |
| **Rest after every rise of the term** | 39 starts in half a second cost 3 terms, and the longest pause is 145 ms. A crash loop of 24 starts costs 7, and 125 ms |

The healer raises its own term last, or its own refusal would end the term at once. Its wait before it puts round two afresh
was first as short as the stub's. That cost a fourth term, since the new round could hear the term that had just begun.

## The vote log's last record

A flipped bit in the last frame looked like a torn write, and took the term from 9 to 1.

| Option | |
|---|---|
| Call any unreadable tail damage | Reasoned: one power cut could make every disk blank, and need permits |
| A second, empty frame with its own sync, before the promise | Built. We guessed that the stores' syncs would hide it. On slow disks it put 5 blocks under way where the test allows 4 |
| **Two equal frames under one sync** | No more syncs, and a flipped bit costs nothing at all. It writes each block once more, which is about 140 bytes for a transfer that writes 3,900 |

Damage to both frames of the last record still reads as a torn write. That is an old image, which healing covers.

## Permits

A permit is a file that the validator looks for, not a call. One command then serves running and stopped nodes, and `init` can
write one before there is a genesis, which a vote log's label needs. A validator that is not blank removes any that it finds,
since an unused permit would excuse a later loss.
