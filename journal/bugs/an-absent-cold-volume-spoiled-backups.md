# An absent cold volume spoiled backups of the newest version

**Found by** an independent model tester of sealed history.

**How it showed.** With the volume unmounted, a node that keeps everything gave no backup. A pruning node gave one with no proof of version 0, which `backup verify` then refused.

**Cause.** Only a pruning node kept the file that proves version 0. Even it first read the floor's header, to learn how many of the kept nodes could be trusted.

**Fix.** Every node keeps the file once it has deleted any log. A proof is first made from the file alone, since the anchor's root shows whether it is right, and only then from old records.

**Test.** `Spans.ALostFileCostsAPeerAndABackupOnlyItsOwnVersions`, in which the file that holds version 0's header cannot be read.

**Cost.** One small write at each start, and whenever the accumulator has doubled.

## A job that lagged

An independent model tester of the runbooks then found that a job saved nothing if its next versions were on that volume and the other nodes had pruned them. The keeper went on offering them, so each plan began there.

Now, if the holder fails a second plan that the rest have pruned, the run saves the newest version and names the `--since` that fills the gap. Leaving such versions out of the offer lost, since a borrowed folder counts as out of reach too, though it can be read. The cost is that the versions in between wait for that later run. The test is `BackupHistory.NorDoesAHolderThatCannotReadWhatItOffersKeepTheNewestFromBeingSaved`, which failed before.
