# A follower that had lost its mark offered one submission for ever

**Found by** an independent model tester of links, cards and reloads.

**How it showed.** The stubs withdrew `may_submit`. Long after its one client had given up, the follower was stalled, and sent 9 MB a second.

**Cause.** The stub dropped the offer in silence, and asked for it again at each recall.

**Fix.** It answers such a member's recall by refusing the offers, and the client gets `denied`. Refusing the offer itself would not do, since a large one is thrown away unread.

**Test.** `test_a_follower_that_the_stubs_no_longer_mark_denies_submissions`.

**Cost.** One more field in a placement.
