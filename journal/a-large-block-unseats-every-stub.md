# A large block unseats every stub on a narrow uplink

**Found by** an independent model tester of the links, in 0.3.0 too.

**How it showed.** With 7 validators and each stub's uplink held to 250 Mbit/s by proxies, a block of 30 MiB did not
commit in 56 s, and the stubs reached term 23. At 1 Gbit/s it took 6 s.

**Cause.** The stub allows time for one copy of the block, and sends up to 11. The next term allows no more.

**Fix.** None was tried, and it is a known issue. The stub could time a block out on silence, and not on its whole
length.

**Test.** None yet.

**Cost.** None.
