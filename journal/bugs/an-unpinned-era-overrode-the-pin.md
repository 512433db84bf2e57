# An era that the pin never noted overrode a later pin

**How it showed.** The model of copies found it, and the simulation reproduced it. Validators used their permits, and stopped before they had healed. Those directories were set aside, and the ledger
went on from the original ones. Put back, the copies served without the later commits. Pins were in no release yet.

**Cause.** A disk of a later era was never behind its pin, and an era reaches the vote log before it reaches the pin.

**Fix.** The vote log notes how far the pin had got before its era. A disk of a later era is blank if the pin has gone beyond that. This covers an era that came by a grant or by healing too.
A validator also writes its pin before its first vote of an era, since otherwise a crash could leave that era's commits open to the older directory.

**What failed.** Our first rule also let such a disk pass if it held the pin's version. The model refuted that: the disk's version may be of another history.
Our first code noted the pin as it was in memory, which is in the new era before the file is.
Writing the pin before using the permit was rejected by reading. It leaves the other ways into an era, and a pin that cannot be written would stop a recovery.

**Tests.** `Pins.AnEraThatTheyNeverNotedOverridesNoLaterOne` and the two after it, and `kEraNamesPin` and `kPinBeforeVotes` in the model of copies, whose search is complete.
