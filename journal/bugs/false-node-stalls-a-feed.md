# A false node stalled the Python client's stream, or got another blamed

**Found by** a model that read the fix for [a feed on a thin link](feed-hangs-on-thin-link.md).

**How it showed.** A node that sent nothing, and called an old version fresh, looked like an idle ledger for ever. And a node that
sent a false part of a version and broke off got the next node logged as a liar, and avoided.

**Cause.** The stream asked only the silent node whether anything was due. It blamed a version that failed its check on whoever sent
the last part.

**Fix.** After each silent subscription the stream asks one other node, for a second at most, for a fresh header. If that
is of the next version or later and the first node stays silent, it moves on. Moving on after every silence would walk an idle stream into paused
nodes. A version that several nodes sent, and that fails its check, is fetched again whole before anyone is blamed.

**Failed attempt.** Asking for the next version by number let a left-out node lure an idle stream to a given-up history, as an
independent model tester showed. Such a node can give nothing fresh.

**Tests.** `tests/e2e/test_python_false_feeds.py`. Its last test covers an earlier fix, by which a stream is read from the node that the
client has moved to.

**Cost.** One more request for each `attempt_seconds` of an idle stream.
