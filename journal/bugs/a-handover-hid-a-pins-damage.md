# Saving a handover hid a pin's damage

**How it showed.** From reading, before any release, and then in the simulation. After a change, three validators had damaged pins and old copies of their data. They waited for permits, as A13.2 says.
Put back a second time, they served the old version, without two that had been acknowledged.

**Cause.** A damaged pin used to stay until its validator had healed. But a node saves its epoch's handover before it heals, which left a sound pin with no commit point.
A crash before the vote log noted the blankness would have done the same.

**Fix.** A pin that replaces a damaged one has a stamp until the validator heals, and counts as damaged. The stamp is random, so that [no permit overrides it twice](a-permit-overrode-the-same-damage-twice.md).

**Test.** `Members.ADamagedPinKeepsAnOldCopyBlankAtEveryStart`.
