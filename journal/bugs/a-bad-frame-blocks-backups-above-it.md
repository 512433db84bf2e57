# A bad frame in a log blocked backups and copies above it

**Found by** an independent model tester of upgrades.

**How it showed.** The only keeper had 64 bad bytes in version 50's frame, which its peers had pruned. It served every other version. But backups that crossed that version exited as `corrupt` without saving the newest, a second keeper copied nothing above it, and `status` counted it as held.

**Cause.** Offers and holdings were computed apart. Both left out lost sealed records, but not the versions of damage in a log, so a backup planned the same span again. We first thought that peers copy only what is sealed. They copy from the logs too, and only the offer misled them.

**Fix.** [One map](../decisions/one-map-of-history.md). A failed read or a scrub now looks for the whole frames on each side of the damage, so one read maps a whole patch. A backup that meets damage which no map shows finds its ends by probes.

Found on the way: a proof searched the metadata for a leaf's version, so a bad frame there failed the proofs of unrelated versions, such as 1 and 2 for version 20 of 40. The search now takes the size from the accumulator's frame instead.

**Tests.** `tests/sync/holes_test.cc`, `test_a_bad_frame_in_a_log_costs_a_backup_only_its_version`, `test_so_it_does_on_a_running_node_whose_peer_then_copies_both_sides` and `test_a_bad_frame_in_one_costs_a_backup_only_its_version`.
