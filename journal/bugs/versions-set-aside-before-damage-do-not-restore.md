# Versions that are set aside before damage cannot be restored

**Found by** an independent model tester of recent fixes.

**How it showed.** After a resync of a damaged log they have no certificate, so `backup create --set-aside` saves a backup that `restore` refuses.

**Cause.** Only the range at the tip gets a certificate.

**Fix.** None has been tried. It is a known issue.

**Test.** `test_set_aside_before_damage.py`, which is expected to fail.
