# An unused permit in an old copy overrode the pin

**How it showed.** A model-labelled review gave permits that proved needless, copied the data directories, and let the ledger go on. Put back, the copies used those permits and replaced acknowledged versions.

**Cause.** A permit was outdated only by a pin of its own era or a later one, but an unused permit begins no era. A damaged pin outdated none, not even the permit that declares a new ledger in a first image.

**Fix.** A permit carries a checksum of the pin as the command found it. In a disk that is behind its pin, or whose pin is damaged, a permit with another checksum is removed. Every healing after the first commit changes the pin.

**Seen on the way, and not mended.** At first the pin was also written at version 0. That shifted the schedule of `WideArea.WeakHostsDoNotCollapse`, which then gave 2,312 tx/s and a p99 of 3.1 s on its seed.
Seeds 2 to 8 passed with that write, and all eight without it. Those weak hosts [collapse on some schedules](full-relays-collapse-after-a-slow-second.md), with or without it.

**Tests.** `Pins.AnUnusedPermitInAnOldCopyOverridesNone` and the two after it, `test_an_unused_permit_in_an_old_copy_overrides_no_pin`, and `kPermitNamesPin` in the model of copies.
