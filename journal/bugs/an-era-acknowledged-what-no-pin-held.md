# An era acknowledged a block that too few pins held

**How it showed.** The node departed from the model on purpose, in no release: a pin that could not be written did not hold up an era's first report. A model-labelled review judged that unsafe, and the simulation showed the acknowledgement.
If permits had left out a closer, those validators could be emptied and close on the earlier era's change, which gives up the block. It is the model's fork without `kPinBeforeReport`.

**Cause.** A13 said that a failed write holds up nothing, and we kept to that.

**Fix.** The report waits, as in the model. It costs little, since only the first commit after permits is affected, and a validator does not start unless it may write in its pin's folder.

**Test.** `WithPermits.AnEraAcknowledgesNothingThatAQuorumsPinsLack`.
