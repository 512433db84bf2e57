# The benchmark passed its bound in a few hundred MiB

**Found by** the model that measured what the fixes cost.

**How it showed.** `bench` flat out on 30 million accounts with names of 64 digits peaked at 404 to 425 MiB of 384, on 0.3.0 too.
In a control group of 384 MiB it was killed three times of three. A real validator with that state, bound and group lived, and was charged at most 360 MiB.

**Cause.** A node cuts its blocks to its memory and keeps 48 MiB back for serving. The benchmark does neither. It kept eight blocks of 2,000 in flight,
at an assumed 3 KB for each transfer, in the 90 MiB that it had left for them.

**Fix.** It assumes 5 KB, and leaves 128 MiB for blocks, or half of a small bound. From 1 GiB up, the cache and the flat-out window of the published runs are as they were.

**Failed attempt.** The narrower window alone gave 365 MiB in that case, but 418 of 400 with uniform traffic.

**Test.** `test_the_benchmark_stays_within_it_flat_out_on_long_names` in `tests/e2e/test_limits.py`. It peaked at 323 to 328 MiB of 320 without the fix.

**Cost.** Under 536 MiB the benchmark's cache is up to 48 MiB smaller. `--block` is still taken as given, so two very large blocks can pass a small bound.
