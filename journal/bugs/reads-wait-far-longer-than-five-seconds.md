# Reads waited far longer than five seconds

**Found by.** An independent model tester of the gRPC port, in 0.3.0.

**How it showed.** Of 200 proved batches at once, some got `overloaded` after 14 s. The manual says 5.

**Cause.** The five seconds began again at each wait, and a reply that grows waits once for each doubling.

**Fix.** One allowance covers all of a call's waits.

**Test.** `ReadRoomTest.OnePatienceCoversAllOfACallsWaits` in `src/rpc/memory/read_room_test.cc`.

**Cost.** Under overload, a long read is refused sooner.
