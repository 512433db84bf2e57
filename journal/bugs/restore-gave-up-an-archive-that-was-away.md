# A restore gave up an archive that was away

**Found by** an independent model tester of the operator's tools.

**How it showed.** A follower's archive, the only copy of old versions, was on a volume that was not mounted. `restore`
named no loss, and wrote a marker with no archive. With the volume back, those versions were `pruned`, and the old files,
which ended above the new floor, stopped every attempt to fill in.

**Cause.** An archive with no marker counted only if it held data.

**Fix.** `FindOlderHistory` says what a discard puts at stake, for `restore` and for `resync` of a stopped or a running node.
While an attached archive is away both exit as `not_found`, even with `--last-copy`. A backfill replaces an archive that
ends above the floor once a member offers all that it holds, and until then keeps it.

**Test.** `test_nothing_is_discarded_while_the_archive_is_away` and `test_an_archive_from_before_a_restore_makes_way`.

**Cost.** If the volume is lost, its link or mount point must be removed first.
