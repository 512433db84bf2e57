# Commands aborted when their log's disk was full

**Found by.** An independent model tester of the clients.

**How it showed.** With standard error full or closed, `submit`, `export` and every failing command died of
SIGABRT.

**Cause.** `fmt::print` throws when a write fails.

**Fix.** Every command writes its notes through `PrintNote`, which ignores the failure.

**Test.** `test_a_log_that_cannot_be_written_changes_no_exit_code` in `tests/e2e/test_command_output.py`.
