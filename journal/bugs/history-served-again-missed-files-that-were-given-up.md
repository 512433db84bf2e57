# History that was served again missed files that had been given up

**Found by** the simulation, with seed 1806.

**How it showed.** A node that had pruned was restored. It then logged damage to versions below its floor, and `verify` failed if it stopped within about a second. Nothing was lost.

**Cause.** A discard deletes the files below a set-aside range, but writes no catalog, since it must need no room. Serving the range again moved every listed file into it, the deleted ones too.
They stayed until the last reader of the earlier ranges had left.

**Fix.** The change that serves a range also retires its files that lie outside it.

**Wrong guess.** That the restore had given up versions for the backup's sake, and the range had grown back over them.

**Test.** `Discard.FilesThatWentWhileTheRestWasSetAsideAreNotMissedOnceItIsServed`.

**Cost.** None.
