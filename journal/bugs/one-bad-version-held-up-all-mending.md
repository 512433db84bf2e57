# A version that was bad everywhere held up all other mending

**Found by** an independent model tester of repairs.

**How it showed.** Both keepers had a bad bit in one version. One of them also had damage that needed no peer, in its
metadata and its archive, and never mended it.

**Cause.** A peer that answers `corrupt` ends as `unavailable`. The repair took its peers for silent, skipped all later
damage, and never reached the archive.

**Fix.** Only requests to peers are skipped, and only once a request for the newest version has failed too. The archives
get their turn even when the main stores keep some damage.

**Test.** `HardRepair.AVersionThatPeersHaveDamagedTooDoesNotHoldUpTheOthers` and
`HardRepair.AnArchiveIsMendedBesideDamageThatNoPeerCanMend`.

**Cost.** A repair waits for silent peers twice, and not once.
