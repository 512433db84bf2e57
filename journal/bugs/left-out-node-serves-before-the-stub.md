# A node that permits left out served until it heard the stub

**Found by.** A model's review of [an earlier fix](returning-follower-brings-nothing-back.md).

**How it showed.** The validators went on from version 0 by permits. A node that held version 3 came back, or was no longer
cut off, while no stub could reach it. It answered fresh reads at version 3, which the next commit could give up.

**Cause.** Only a bulletin told a node that a later era had passed it over.

**Fix.** Until that bulletin the validators' answers count too. A node does not serve if more than a third answer from a
later era with a lower commit point.

**Test.** `Permits.NodesThatWereLeftOutDoNotServeBeforeTheyHearAStub` and
`Permits.AFollowerThatWasCutOffAnswersNoFreshReadBeforeItHearsAStub` in the simulation.

**Cost.** Such a follower may wait for a stub even though the validators have since fetched its versions.
