# A resent batch ignored an owner that a group had set

**Found by** an independent model tester of settlement.

**How it showed.** Sent again within a second, the batch got its earlier `unsigned`, and was not ordered.

**Cause.** The stub shares a retry's place unless an owner has been set since, and did not look inside groups.

**Fix.** `SetsOwner` looks at a group's steps.

**Cost.** The stub decodes each group once more.

**Test.** `Originals.SoDoesANewOwner`.
