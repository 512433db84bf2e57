# Versions that are set aside before damage cannot be restored

**Found by** an independent model tester of recent fixes.

**How it showed.** After a resync of a damaged log they have no certificate, so `backup create --set-aside` saves a backup that `restore` refuses.

**Cause.** Only the range at the tip got a certificate. And `restore` tried to extend an empty one, even with no genesis. The model test then showed the same with no damage, for history that had been filled in.

**Fix.** A discard keeps its commit point's certificate for each range that has none, with the proof of the range's last header in it. The backup joins the two. A backup with no certificate restores with no genesis, as its warning says.

**Test.** `test_set_aside_before_damage.py`, and `test_history_that_was_filled_in_is_set_aside_with_a_certificate`.

**Cost.** One more small file for each such range.
