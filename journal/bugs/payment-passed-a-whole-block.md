# A later payment passed a whole block

**Found by** an independent model tester who checked a record of clients' requests, and in part by `chaos`.

**How it showed.** A block opened an account, and a payment to it, sent half a second later to the same node, ran first
and failed as `missing`.

**Cause.** There were two. A block with no `after_version` waited for a fresh read before it joined the queue. And a
block whose `after` version the node had not heard of was let hold nothing up, since that version might never come.

**Fix.** The first kind is no retry, so it follows the node's own commit point and joins the queue at once. Nothing
passes a whole block any more. One that cannot be offered, and has held up others for half a second, is refused as
`overloaded`.

**Test.** `tests/e2e/test_submission_order.py`, and
`LostMessages.NothingPassesAWholeBlockThatTheStubMaySendBackOrThatNamesAFutureVersion`, which replaces a test that
expected the passing.

**Cost.** A busy node that lags by over half a second refuses such a block, where it kept it waiting.
