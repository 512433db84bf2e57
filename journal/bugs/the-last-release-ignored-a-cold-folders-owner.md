# Release 0.4.0 opened newer directories, and ignored their cold folder's owner

**Found by** an independent model tester of the operator's tools.

**How it showed.** Release 0.4.0 ran with a short window on a copy of a newer keeper's directory, and deleted the real node's cold files.

**Cause.** The files that name a cold folder's owner came with no feature bit, so that a downgrade would stay possible.

**Fix.** Every marker now has feature 256, which 0.4.0 refuses before it writes anything.

**Cost.** A node cannot go back to 0.4.0.

**Test.** `Marker.Release040RefusesIt`.
