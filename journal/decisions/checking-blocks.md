# Checking a block before it is logged

## The problem

[One bad block or tick](../bugs/one-bad-block-stopped-the-ledger.md) stopped the ledger for good. Refusing is easy. But clocks and limits differ between members, so a refusal
is one validator's opinion, and must never keep out a block that may be certified.

## What overrides a refusal

| Option | Result |
|---|---|
| Only a certificate | A slow clock and one validator that is down stop the ledger, which 0.4.1 survived. So does a clock that goes back under an inherited block |
| The stub's word that the block is inherited | A liar says so of every block. An honest stub also inherits what one fast clock has logged |
| Any other validator's vote | One fast clock lets a false time in |
| **Its own vote log, or the signed votes of N−Q+1** | Chosen. Of any quorum that can vote, either so many take the block or so many refuse it. If fewer hold it, a quorum without them exists |

The model of refusals tries these, and each clause is needed. "More than a third" was the first threshold. With six validators, two holders would be neither backed nor avoidable.

## Ending the term

| Option | Result |
|---|---|
| The validator raises its term | One wrong clock would end every term in which a block is slow |
| It says so in its ballot | A standby never hears that, and the heartbeats of the stub at fault keep it waiting |
| **It objects to every stub, and each counts** | Chosen. The stubs already knew how to seek a quorum without a block's holders |

## Vote logs of 0.4.1

Dropping an undecodable block when the log is read was rejected: a later release's block would be lost after a downgrade. The stub drops it, and only under rules that it knows.
A block that decodes is kept, with a false time too, since it may be certified. A time that is in the ledger cannot be taken back, and needs a new ledger from an export.

## What remains

A healer adopts blocks unchecked, as A8 needs. So if a stub lies, a validator's clock is fast by as much, and another validator restarts before the block is replaced, the two back it.
That is a known issue. The healer cannot tell whether it once voted for the block, so it must report it. It could decline to vote for what it only adopted, but then a block that may be certified stalls the ledger for good once enough of its voters have lost their disks.
With the fast clock's validator up and another down, the ledger stalls until that one returns. That needs no liar. A model tester got the same stall on real processes with one of four down, by setting two clocks back an hour under load, and by giving validators different limits.
Restarting one that refused ended it, since a healer adopts the block. A stub that keeps claiming terms can stall the ledger until its key is unlisted. It could also fork it, until [warrants](warrants.md).

## Cost

The node already decoded each block on its loop to find the cost. That pass now checks it too, so nothing is decoded more often. For numbered transfers with names of 16 or 64 digits it went from 34 to 85 ns each (the best of 2,000 passes over 1,000). That is 50 µs before such a block runs, and under a thousandth of a core at 15,000 a second. Commits were not timed.
A validator with a slow clock runs each block only once it is certified, and adds a retry time and a round trip to a commit that needs its vote.
