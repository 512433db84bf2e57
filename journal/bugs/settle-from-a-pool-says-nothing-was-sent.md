# `settle()` from a pool's thread said that nothing was sent

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** A program written for 0.3.0 called `send` and `settle` through `asyncio.to_thread`. On another thread than the sender's,
`settle()` raised `BlockedError`, "nothing was sent", of a payment that ran. Such a program pays again.

**Cause.** The fix for [an interrupted thread](interrupted-thread-gets-anothers-receipt.md) took every other thread for another caller.

**Fix.** A thread with no submission finishes the one in doubt where nothing else can be meant: no other call was refused behind it, and the thread
is not the main one, which alone gets interrupts. Otherwise it raises `UnsettledError`, which is never false. So does the first thread
while a later doubt is open, since it may be asking about either.

**Test.** `test_a_task_that_moves_between_threads_settles_each_of_its_own_doubts`.

**Cost.** A main thread that settles for its workers must call `settle()` on their errors.
