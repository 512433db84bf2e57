# A closed standard input read as an empty file

**Found by** an independent model tester of the clients.

**How it showed.** `submit /dev/stdin <&-` exited 0, where 0.3.1 exited as `io`.

**Cause.** The [stand-in](a-closed-standard-input-hung-submit.md) was `/dev/null`, open for writing. That path opens it afresh, for reading.

**Fix.** The stand-in for any closed standard descriptor is an epoll instance, which cannot be read, written or opened by a path.

**Test.** `test_a_closed_standard_input_is_an_error`.

**Cost.** None.
