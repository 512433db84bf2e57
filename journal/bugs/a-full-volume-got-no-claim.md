# A volume that was full at the start got no claim

**Found by** an independent model tester of the operator's tools.

**How it showed.** An outside store's volume was full at the node's first start on 0.3.2. Space was freed and 20 versions committed.
An older copy of the data directory then cut the store from version 23 to 3.

**Cause.** A full disk must not stop recovery, so recovery went on without the folder's
[claim](an-older-copy-cuts-an-outside-store.md), and only the next recovery tried again. So it was with `owner`, without which a
claim does not count.

**Fix.** Each write of the marker tries both again, before its version is served.

**Test.** `test_a_volume_that_was_full_at_the_start_is_claimed_later`.

**Cost.** While a volume has no room for these files, each marker makes a few more calls that fail.
