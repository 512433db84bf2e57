# Small proofs at an earlier version took five times the bound

**Found by.** An independent model tester of the state and of syncing, in 0.3.0.

**How it showed.** 16 clients each asked for 32 proved balances, 40 versions back, beside 40,000 records of 1,000 bytes that
had been rewritten since. A 256 MiB node reached 1,409 MiB, for replies of 24 KiB.

**Cause.** An old proof rewinds up to 64 buckets to find its siblings. The view kept all of them, and every old value of up
to 1 KiB, until the whole slice of keys was done. Proofs of accounts that exist counted as small, so any number ran at once.

**Fix.** A descent keeps only the hashes of old values, and only the bucket that it ends in. Every slice of proofs also takes
one of the few looks, since the neighbours that it rewinds may be of any size.

**Test.** `test_proofs_at_an_earlier_version_stay_within_the_bound` in `tests/e2e/test_large_work.py`.

**Cost.** An old proof reads its own value a second time if that has changed. Proved batches use at most one core for each
128 MiB of the bound, and two at least.
