# A client used freed memory at a change of validators

**Found by** a model that ran short loads over links with a round trip of 30 ms, after a validator was removed.

**How it showed.** `load` sometimes died of a signal as it learned of the handover.

**Cause.** A client waits 100 ms for further members' answers, and then destroys its `Courier`. That destroyed the look-ups before it stopped the loop.
An answer with a handover asks again, and one that came just then started a look-up in freed memory.

**Fix.** The courier stops its loop first. The other owners of a loop were read for the same mistake: `Door`, `PeerTransport`, `CallServer` and the monitor already stop theirs first.
So were the client's attempts, which are joined before its nodes change, and the verifier, which copies the chain.

**Test.** `Courier.AnAnswerMayAskAgainWhileTheCourierIsBeingDestroyed`. Without the fix it uses the freed memory every time, but a build with no address sanitizer does not notice.
