# A period in set-aside history was called pruned

**Found by** an independent model tester of the clients.

**How it showed.** A keeper fell behind every peer's window, and went on serving its old versions. A statement by version gave them, but one by time printed nothing and ended as `pruned`.

**Cause.** Clients [tie a time's version to the newest one](a-statements-times-came-from-another-history.md). Nobody holds such a link for history that is set aside.

**Fix.** Once every node has said `pruned`, the command and Python take that answer on its own certificate, if it is of the present era. That is what a read by version relies on.

**Cost.** It takes the node's word that no putting back replaced that history, which a sound node has proved by [landmarks](../decisions/landmarks.md). `GetEntries` with `prove` still needs a `version` there.

**Test.** `test_a_period_is_found_in_history_that_a_keeper_has_set_aside`, which failed without the fix.
