# An absent cold volume spoiled backups of the newest version

**Found by** an independent model tester of sealed history.

**How it showed.** With the volume unmounted, a node that keeps everything gave no backup. A pruning node gave one with no proof of version 0, which `backup verify` then refused.

**Cause.** Only a pruning node kept the file that proves version 0. Even it first read the floor's header, to learn how many of the kept nodes could be trusted.

**Fix.** Every node keeps the file once it has deleted any log. A proof is first made from the file alone, since the anchor's root shows whether it is right, and only then from old records.

**Test.** `Spans.ALostFileCostsAPeerAndABackupOnlyItsOwnVersions`, in which the file that holds version 0's header cannot be read.

**Cost.** One small write at each start, and whenever the accumulator has doubled.
