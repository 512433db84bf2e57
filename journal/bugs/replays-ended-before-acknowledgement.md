# Reruns and replays ended well before their payment was acknowledged

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** Only one validator had committed a payment, or no pin held it. A rerun of `submit` exited 0, and a Go replay returned its receipt. A fresh read then lacked the payment, or old data directories took it back.

**Cause.** Both look up what has already run, and a node's reads showed every version that it had committed.

**Fix.** [Reads now show only what a quorum's pins hold](reads-show-commits-that-no-pin-holds.md). Sending the payment again was rejected, since each rerun would then add a version.

**Test.** `tests/e2e/test_unacknowledged_replays.py`.
