# A fuzz target assumed that a batch has versions

**Found by** the fuzzer of the sync messages.

**How it showed.** It read the last version of an empty batch.

**Cause.** Since large blocks are fetched in turn, an empty batch is a legal answer, and decodes. The target still
relied on the decoder to refuse it. The program's own readers go through `CheckHistory`, which refuses it, or test for
it first.

**Fix.** The target hands an empty batch to `CheckHistory` too.

**Test.** `tests/fuzz/sync_wire_fuzz.cc`.

**Cost.** None.
