# Losses that no rule prevents

Two documented losses were examined for a fix. Each part that a rule could end has been ended, and this says why the rest cannot be.

## A third or more are put back with their pins

Take two runs that reach version V. In the first, every machine loses power and one validator of four never returns. In the second, they acknowledge V+1, three are put back whole to V, and the fourth is silent.
The three have the same bytes and get the same messages in both. The ledger must go on in the first, since it promises to survive one loss. So it goes on in the second.

Only something outside those machines can tell the runs apart:

| Evidence | Used? |
|---|---|
| A pin that was left alone | Yes. It holds all that was [acknowledged](../bugs/a-pin-lacked-an-acknowledged-payment.md) or [read](reads-and-failing-pins.md) |
| A listed member, or one that joined later | Yes, [for 2 s](../bugs/late-newcomers-get-only-a-second.md). Any longer wait has the same flaw, and an endless one stops the first run |
| The clock | No. A long power cut shows the same time |
| A clean stop's note | No. An image holds it too |
| A client's last header | By that client, which reports the fork. Validators cannot wait for clients |
| An operator's word after every outage | No. It would end the promise that a network comes back unaided |

## Every copy from a change onwards is lost, or more than F keys are

| Way on | Why it is unsafe |
|---|---|
| Let the earlier validators go on below the handover | Their keys are retired, and may have been removed because they leaked. Thieves could sign exactly the same, and nobody can prove that no copy is left. Without the bar, the model forks (`kNothingBelowHandover`) |
| Let the new validators go on from an earlier backup | They have their authority from the change's header, which binds the lost versions. Clients that hold the handover would have to accept a history without it, which is a new ledger by another name |
| Let fewer than a quorum replace the lost keys | A lost key looks like one that is cut off. Two halves of four validators could each replace the other, and both would commit |

So the way on is `export` and a new genesis, which clients accept knowingly. It keeps every balance in the last backup. The data that is lost had no copy left.

The model of closings excuses a deadlock after a lost pin because, with a closer that permits left out, two of four keys are then lost. That is the last row's case.
