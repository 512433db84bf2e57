# A catch-up was slower than a busy ledger

**How it showed.** In the wide-area simulation at 80,000 tx/s, validators that returned after 4 s never served again. One fetched 12 versions a second while the ledger made 28.

**Cause.** Each of four fetchers first claimed 16 versions. A reply holds only one block of that size, and the fetchers that were ahead soon had to wait, so the versions came at one a round trip.
Every new run of the fetch began in the same way.

**Fix.** A catch-up begins with spans of one version, which double while they fit. It also has one request under way for each 48 MiB of memory, from 4 to 16.
With 512 MiB that gave 45 versions a second among 7 validators, and 37 among 31. That was not enough, since each run of the fetch dialled other peers and lost a second. A run that follows a good one now keeps its peers.
Ten of 31 then all served 7.7 s after their start.

**With little memory** a distant node still barely gained. At 192 MiB it had four requests, which were sized for the largest block that may come, and six seconds away took it over 8 s to make up on all of eight seeds.
It now has one for each 12 MiB, and uses as many as fit its share of memory at the size of the last batch. Six seeds then took 5.4 to 6.6 s.
If blocks grow at once from small to megabytes, one round of replies may pass that share, in memory that a node which is catching up does not use for clients.

**Test.** `WideArea.AReturningValidatorOutrunsABusyLedger` and `AReturningValidatorWithLittleMemoryServesWithinSeconds`.
