# `cluster` commands could signal another process, or none

**Found by** an independent model tester of the core.

**How it showed.** Held up between finding a member's id and signalling it, `cluster stop` ended the next holder of that id. From another process namespace, `cluster down` exited 0 and stopped nothing.

**Cause.** It signalled by id, as `chaos` did. A lock's holder in another namespace shows as zero, which it took for none.

**Fix.** Both open a descriptor of the process, check the lock again, and signal through that. Stopping a member in another namespace exits as `locked`. An unexplained kill in an earlier test run was more likely that tester's own clean-up, which trusted stale files of ids.

**Test.** `test_stop_spares_the_next_holder_of_a_process_id` and `test_down_succeeds_only_if_the_members_stopped`.

**Cost.** These commands need Linux 5.3.
