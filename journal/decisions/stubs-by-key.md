# Stubs are known by key

**Problem.** Each operator lists the stubs in a file of their own, and the files differ during any change. Two reproductions on real
processes stopped the ledger with every validator and a good stub up: one gave a stub a new key, and one dropped a retired entry at two of four validators.

A stub had three names. Links knew it by TLS certificate, bulletins and answers by its place in the sender's list, and signatures by key. Grants
looked only at the first, so a stub could win terms whose bulletins nobody could check.

**Chosen.** Nothing that leaves a member holds a stub's place.

- A bulletin carries its signer's key, and each receiver finds that in its own list. An answer names the live stub by key.
- Each question of a stub carries a badge: its key, and a hash of its ledger id and validators. A validator that lists something else answers `Unlisted`, and nothing more.
- Followers were numbered after the stubs, so a shorter list also shifted every follower in rumours. Rumours now leave the stubs out of the count.

| Option | Why it lost |
|---|---|
| Make the stubs part of the ledger's identity | Losing every stub's key would then end the ledger |
| Have `config check` refuse a changed list | It sees one file, and a stub could never be retired |
| Check the key only in claims | Validators that list the stub would still grant, which ends the good stub's term at each try. The model finds this as `kUnlistedDisturbs` |
| Check it only in the question before the claim | A list can change between the two: `kUnlistedWins` |
| Sign each question | A stub is trusted not to lie, its link is authenticated, and it refuses to start without the key that its own file names |
| Put the key's hash in the term, so that terms never collide | Terms have 24 bits below the era, and collisions prove harmless |

**One term, two stubs.** A stub's place still picks its terms, so two stubs that both think they are first claim the same ones. The
main model gives each term one stub, and could not judge that. `tests/agreement_model/rivals.cc` was written before the code. With any number of disks emptied in turn it
finds no term with two winners in 606,916 states, and with differing lists no harm in 3,279. Each of its six clauses is needed. It leaves out
old images, restarts that drop an unsynced term, and seats. So no rule of terms changed.

**A wrong guess.** We expected the vote log to hold a stub's place, and to need a new format. It holds terms, blocks and origins, and nothing derives a stub from a term.
Its bytes are unchanged.

**Seeing a stall.** Nodes took any bulletin as health on an idle ledger. But a stub goes on sending them while validators answer it and cannot vote. Adding a check for each such fault
would have missed the next. So health now needs proof: a commit, or a bulletin in which the stub says that a quorum that can vote has reported in its term.
Committing empty blocks would prove more, since it tests the disks too, but an idle ledger must make no versions. So a disk that
will hang at its next write shows only once a block is ordered.

**Cost.** A bulletin grows by 32 bytes, and a stub's question by 64.
