# A downgrade to 0.3.1 leaves a claim that admits an older copy

**Found by** the design of [stamps](../decisions/stamps.md). It is still open.

**How it shows.** A directory is copied under 0.3.2, commits under 0.3.1, and has the copy written over its files. The upgrade then cuts its outside stores back to the copy.

**Cause.** 0.3.1 does not raise the claim that 0.3.2 left, so its commits have the very bytes of a crash's leftovers.

**Why it is open.** Refusing every such tail would also stop each crashed 0.3.2 node from upgrading by itself, which is promised. That was not tried.

**Test.** `Stamp.ACopyThatIsWrittenOverADowngradedDirectoryIsRefused`, which is expected to fail.
