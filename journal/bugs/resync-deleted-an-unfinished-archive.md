# A resync deleted an unfinished archive that was the last copy

**Found by** an independent model tester of the operator's tools.

**How it showed.** The only holder of old versions was lost while a follower filled in. The follower kept what it had
fetched, and a plain `resync` deleted it.

**Cause.** The guards began at the floor of the attached archives.

**Fix.** `FindOlderHistory` also counts an archive that is not attached.

**Test.** `test_an_unfinished_archive_is_at_stake`.

**Cost.** What is at stake is one range, so a peer or a backup must also hold the versions between that archive and the
floor.
