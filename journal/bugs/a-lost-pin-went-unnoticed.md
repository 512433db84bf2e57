# A pin that was lost with its folder went unnoticed

**Found by** a model's review of [an earlier fix](a-linked-key-lost-its-pin.md), which admitted it.

**How it showed.** A deployment replaced the pin's folder, and older data directories were put back. They went on with no permit, and replaced an acknowledged payment.

**Cause.** A missing pin pinned nothing, since a new validator has none either.

**Fix.** The vote log notes that there has been a pin, and a missing pin then counts as a damaged one: the disk is blank. Four things follow.

- The first pin is written at the first healing, and not at the first commit, or a copy of an unused ledger would pass. No vote comes before it, so a power cut at a founding leaves no commit on blank disks.
- `permit` and `restore --go-back` put a unique file in place of a missing pin. Otherwise a copy that holds a permit over one loss overrides the next (`kStampLoss` in the model of copies).
- A permit stays until the pin is written, so that a crash just after its use calls for no other.
- A running validator looks for its pin once a second and at a stop, and writes it again. So replacing every folder of an idle ledger costs nothing.

| Where to note it | Result |
|---|---|
| A new format of the vote log | 0.4.1 would refuse the data, for one bit |
| A file in the data directory | It can be lost apart from the log, and every command that empties a directory would have to know it |
| Nowhere: any log of format 4 has had a pin | 0.4.1 wrote none before the first commit, so an unused ledger would need permits to upgrade |
| **The log's note of the pin's term, which is now at least 1** | Chosen. Only its era was ever read. A log of 0.4.0 or 0.4.1 counts if it is not blank, and holds a commit or a later era |

Data of a release before pins gets an empty pin before its vote log is written afresh, so an upgrade that is interrupted needs no permit. A pin of another ledger that never began counts as missing, since its genesis may have been a mistake.

**What stays.** A start still refuses a key behind a link until `keys.pin` is set. The rule does not make that needless: a link that is switched back brings an old pin with it, and a deleted target makes every later write of the pin fail.
A copy from before the first pin, with no pin beside it, looks like a first start.

**Cost.** If too many validators lose their pins while they are stopped, they need permits.

**Tests.** `tests/sim/lost_pins_test.cc`, `CopyModel.NorDoesOneWhosePinIsLost` and `test_so_does_one_whose_pin_went_with_its_folder`.
