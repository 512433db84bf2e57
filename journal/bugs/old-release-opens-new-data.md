# An earlier release opened a later one's directories

**Found by** an independent model tester who followed up users' reports.

**How it showed.** Release 0.2.0, started by mistake on a directory of 0.3.0, took the vote log for a
damaged one and replaced it. With all validators so treated, nothing served until each had a permit. With three
of four, the network certified a second block for a version that the fourth had committed.

**Cause.** 0.3.0 gave the vote log a new format and left the overall marker at format 2. The marker is the only file whose
format every release checks before it writes.

**Fix.** The marker's format now stands for the whole directory. It is 3, and 3002 for a draft, since 0.3.0 accepts 3001. A
start rewrites the marker before it opens the vote log, so no directory holds a new record under an old number. The stores'
bytes are unchanged.

A directory that only 0.3.0 has written is still open to 0.2.0: neither program can be changed. The first start of this
release ends that.

**Test.** `test_a_network_goes_on_from_each_and_earlier_releases_then_refuse_them` in `tests/e2e/test_upgrade.py`, on directories saved from 0.3.0.

**Cost.** After one start there is no way back to 0.3.0 but a backup or a resync.

**What no fix can reach.** The earlier releases' `permit`, `resync` and `halt clear` on a stopped node never read the marker. They
still leave their request, or remove the halt record, and the node then checks each as it would this release's.
