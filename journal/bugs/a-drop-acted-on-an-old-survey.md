# A drop acted on an old survey

**How it showed.** In a model-labelled review, a resync ran while `history drop --attached` waited for its peers. The drop then said that it had deleted an archive which was still there.

**Cause.** It looked at the archives only before the check, which may take hours. A volume that was mounted meanwhile would have been deleted unchecked.

**Fix.** It looks again just before it deletes, and is cancelled if anything differs.

**Test.** `History.ADropIsRefusedIfItsArchivesChangeWhileThePeersAreAsked`.
