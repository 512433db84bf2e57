# A node settled for good on less history than a member held

**Found by** an independent model tester of state and sync, in three ways: a restart while the node filled in from a follower, a
snapshot that took under a second, and a restart of the only validator that kept everything.

**How it showed.** The validators kept 100 versions and one member kept all. A new node with no window attached an archive from the
validators' floor, and refused older versions for ever. After a restart it first threw away what it had fetched from version 0.

**Cause.** The first backfill began before the census had named the followers. A silent member counted as one that held nothing.
An attached archive could never be extended, so that one look was final.

**Fix.**

- Archives form a chain. The oldest may be given an archive of its own, with one write of its marker, whenever a member offers more.
- The first backfill waits for the census, each later attempt takes the newest list of members, and that list includes any follower
  that holds more than this node does.
- An unfinished archive is kept while its source may only be away (`MustWait`).
- An archive takes its directory's format, whatever `draft_format` says now, and a node with a window deletes an unfinished one.

**Why a chain.** The other way was to build a longer archive and swap it in. That fetches everything again, needs room for both, must move
a folder that may be a volume, and deletes history on the word of one check. A chain deletes nothing and needs no new crash protocol.

**Tests.** `backfill_test.cc`: `AnExtensionAppearsAllAtOnceAndCostsNothingThatWasAttached` (every fault at every step),
`GoesFurtherBackEachTimeThatAPeerDoes`, `KeepsWhatItFetchedFromAKeeperThatIsAway` and `AnArchiveHasTheFormatOfItsDirectory`.
`test_filling_in.py::test_history_goes_further_back_once_its_only_holder_returns`, and `test_unfinished_archive.py`.

**Cost.** Each archive holds a copy of the state. A node whose unfinished archive waits for a keeper that never returns does not
fetch the pruning members' shorter history until its operator removes that folder.
