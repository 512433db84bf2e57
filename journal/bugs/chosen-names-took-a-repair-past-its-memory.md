# Chosen names took a repair past the memory bound

**Found by** an independent model tester of the clients, in 0.4.0 too.

**How it showed.** The key hashes of 36 records of 4 MiB shared 16 bits. A follower that fetched their shard again took 467 MiB, with a bound of 256.

**Cause.** Each part of a shard was sized by the one before it, and was then joined whole in memory.

**Fix.** A fetch gives up once it holds 8 MiB and is not done. The repair then asks for the left sixteenth of that part.

**Test.** `test_crowded_repair.py`.

**Cost.** Some bytes of such a crowd are fetched several times.
