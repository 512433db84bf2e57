# A `members.cards` from another editor was ignored in silence

**Found by** an independent model tester of the operator's tools.

**How it showed.** With a byte-order mark, UTF-16 or trailing spaces, a client lost cards, and so believed a replaced TLS key.

**Cause.** Lines that do not parse are skipped, since a crash may cut one short.

**Fix.** All three clients drop the bytes that are not ASCII text, and split at any white space.

**Test.** `test_cards_file.py`.
