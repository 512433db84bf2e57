# `cluster permit` took a missing volume for an empty one

**Found by.** An independent model tester of the operator's tools.

**How it showed.** The only holder of version 20 had its volume unmounted. The command gave permits for 10,
and acknowledged payments were gone. If the holder was a validator it failed, but only after three permits
were written.

**Cause.** A missing data directory, a damaged one and an unfinished restore all counted as holding nothing.

**Fix.** Both permit commands share one inquiry (`src/cli/operator/reach.cc`), in which whatever cannot be
found out is an error that names the node. Only `--without NAME` leaves a node out. Every validator's files
are checked before the first permit is written.

**Test.** `test_a_missing_volume_is_not_an_empty_one` in `tests/e2e/test_permits.py`.

**Cost.** Members on other hosts must be running, or be named, when a permit is given. So the runbook now
starts the members first.
