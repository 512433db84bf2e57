# Moving a cold folder failed reads, during the move and after it

**Found by** an independent model tester of sealed history, in 0.4.0.

**How it shows.** During a slow move 375 of 500 versions were `corrupt`. After any move, the files that had been read before stayed `unavailable` until a restart.

**Cause.** The node took the new folder as soon as it existed, and its cache of open files kept their old paths.

**Fix.** It waits until every file that the old folder still has is in the new one, and reads from both meanwhile. A cached file counts only for the folder that it was opened in.

**Test.** `ColdOwner.EveryVersionReadsDuringAndAfterASlowMove`.
