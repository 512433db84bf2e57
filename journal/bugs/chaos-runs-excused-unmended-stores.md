# Chaos runs excused stores that were never mended

**Found by** a model review of what the docs admit.

**How it showed.** A store in which a run had flipped a bit could fail its last `verify`, and the run passed. Damaged sealed files and markers were not even noted.

**Cause.** A run could end before the scrub reached the bit, so the checker could not tell a slow repair from none.

**Fix.** Every node reads its stores back before the run ends, and mends what it finds. The last `verify` then has no excuse.

**Test.** The planted violation `a flipped bit that is never mended`, and the chaos tests of every fault.

**Cost.** A run ends later by the time that a node needs to read its stores.
