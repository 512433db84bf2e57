# A stub that froze in the middle of a block stopped all commits

**Found by** an independent model tester of agreement.

**How it showed.** The ordering stub was paused while it sent 33 MiB. The standby took over, and nothing committed.

**Cause.** Large messages share a bounded room while they arrive. The half that had come kept its room for as long as
the link lasted, so each of the standby's copies was thrown away.

**Fix.** A large message of which nothing comes for 2 s is thrown away, and frees its room. The link stays, and the
message is asked for again like any lost one.

**Test.** `test_a_stub_that_falls_silent_in_a_large_block_keeps_no_other_out` in `tests/e2e/test_link_arrivals.py`.

**Cost.** A message of over 4 MiB cannot cross a link that carries under 16 KiB a second. That was [mended later](large-blocks-never-crossed-thin-links.md).
