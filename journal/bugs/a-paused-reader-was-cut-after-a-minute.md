# A paused reader was cut after a minute

**Found by** a model tester.

**How it showed.** The only reader of an idle node was suspended for 90 s while large records committed, and its connection was reset. The
API says that a stalled client may stay until another call needs its room.

**Cause.** Every accepted connection had `TCP_USER_TIMEOUT` of 60 s, to find dead clients. Linux also applies that to a live client whose
window is shut.

**Fix.** Clients' connections have only keepalive probes, which find a dead idle client as quickly as before. A dead one with data waiting
counts as stalled, so it is evicted as soon as its room is needed, and otherwise ends at the kernel's own limit.

**Test.** `tests/e2e/test_paused_reader.py`.
