# A bad frame in a log blocks backups and copies above it

**Found by** an independent model tester of upgrades. It is still open.

**How it shows.** The only keeper had 64 bad bytes in version 50's frame, which its peers had pruned. It served every other version. But backups that crossed that version exited as `corrupt` without saving the newest, a second keeper copied nothing above it, and `status` counted it as held. With the frame in an earlier release's archive, `status` is right, but backups and copies stop in the same way.

**Cause, by reading.** Offers and holdings leave out lost sealed records, but not the versions of damage in a log, or in an archive, which is offered whole. So a backup plans the same span again. Sealing stops at the frame, and peers copy only what is sealed.

**Why it stays.** No fix was built. The scrub knows only the position of such damage, so its versions would have to be found first, and copying needs sealing to pass a hole. Leaving them out of offers also changes where peers start to catch up.

**Test.** `test_a_bad_frame_in_a_log_costs_a_backup_only_its_version` and `test_a_bad_frame_in_one_costs_a_backup_only_its_version` are expected to fail.
