# A full stub had large offers sent again and again

**Found by** reading the code, after a test in which four nodes each offer 64 MiB missed its deadline on a very busy machine.

**Cause.** A node recalls an unplaced offer every 100 ms, and the stub always answered that it should be sent again, even
while its queue was full. So the waiting nodes encoded and sent 64 MiB without pause, and the stub threw it away, on the
thread that also sends the block.

**Fix.** A stub whose queue is full asks for nothing again.

**Test.** `Intake.AsksForNoOfferAgainWhileItIsFull`.

**Cost.** After a full queue, an offer waits for the next recall. Which of several large offers gets in is still a race.
