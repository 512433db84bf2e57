# A sync that filled its disk could not free what was set aside

**Found by** an independent model tester of interrupted syncs and restores.

**How it showed.** `history drop` itself exited `disk_full`, and a node with a window of 20 kept versions that were 500 old.

**Cause.** The drop went through a committer that had latched the failed chunk's error. Retention ran only on a live engine.

**Fix.** Recovery does both when there is no commit point. The window then ends at the sync's target.

**Test.** `Discard.ADropFreesASyncThatFilledItsDisk`, `Discard.AWindowFreesWhatIsSetAsideAsSoonAsASyncBegins`.
