# Merging buckets stops a start on a full disk

**Found by** a model-labelled review, before any release had it.

**How it shows.** If the merged pages fitted and their checkpoint did not, the start failed, against C6. A quota does not show in the free space, so each later start would try and fail again.

**Cause.** Only the steps before the checkpoint's file could give the merge up.

**Fix.** That step can too. Whatever it left is removed durably, before the pages that it names.

**Test.** `Shrinking.AMergeThatFillsTheDiskStopsNoStart`.
