# A crowd of small batches got a node killed

**Found by.** An independent model tester of the gRPC port, in 0.3.0.

**How it showed.** 250 readers of 4,000 balances, with requests and replies of about 60 KB, took a 256 MiB node past its
bound within a second. Beside 200 payers they did so to the default 512 MiB.

**Cause.** A request of up to 64 KiB counted only while it arrived. It was then parsed to ten times its size, and waited so
for a quorum and for room. The pages of the 2,048 keys that were read at a time were not counted either, and nor was a parsed
submission.

**Fix.** A batch stays encoded, and its keys are parsed 128 at a time, under a claim for their pages. Requests over 1 KiB
count until their answer. A submission claims its parsed size first. Other requests have no lists, so they are limited to 64
KiB and 64 unknown fields.

**Test.** `test_a_crowd_of_small_batches_stays_within_the_bound` in `tests/e2e/test_large_work.py`.

**Cost.** Such a crowd gets `overloaded` sooner. A cold batch overlaps 128 disk reads, where it was 2,048.
