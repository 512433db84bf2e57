# A large request's retry was ordered again

**Found by** an independent model tester who checked a record of clients' requests, as a lead.

**How it showed.** With 25 Mbit/s at both stubs, a numbered request of 12 MiB, retried after each `unavailable`, had no acknowledgement
after 80 s. A rerun had one after 53 s, and a small payer paused for 41 s.

**Cause.** The stub recognised a retry for 15 s from the block's cutting at most, so it forgot a slow block as soon as that was acknowledged.
A retry that was crossing just then became a second block, as slow as the first. Its transactions did not run twice.

**Fix.** A block of 256 KiB or more that took over 2 s is remembered for as long again after its acknowledgement, up to a minute.

**Test.** `Seconds/NarrowUplinks.ARetryThatComesAfterTheAcknowledgementIsNotOrderedAgain` in the simulation. One run of the tester's case
was acknowledged after 42 s, with a pause of 34 s. The block still crosses from each stub, and other payments wait meanwhile.

**Cost.** The stub holds the request for that time. A new term does not know what the last one placed, and orders a retry again.
