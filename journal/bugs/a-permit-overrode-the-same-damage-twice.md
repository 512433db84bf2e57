# A permit over a damaged pin counted again after the same damage

**How it showed.** The model of copies found it, and the simulation reproduced it. Pins were emptied, permits were given, and the directories were copied. The ledger went on, and the pins were emptied again.
Put back, the copies used their permits, and served without the later commits. Pins were in no release yet.

**Cause.** A permit names its pin by a checksum, and every empty or unreadable file has the same one.

**Fix.** `permit` and `restore --go-back` first replace a damaged pin with a file of random bytes, which is still no pin, and name that. Later damage cannot match it.
Deleting the damaged pin instead would have let an old copy with no permit pass for a sound one.

**Tests.** `Pins.APermitOverDamageDoesNotOverrideTheSameDamageLater`, and `kStampDamage` in the model of copies.
