# Filling in measured the space on another volume

**Found by** an independent model tester, as a lead.

**How it showed.** An archive on a volume of its own filled that to the last byte, though stores may share it.

**Cause.** The free space was that of the data directory.

**Fix.** It is that of the archive's folder.

**Test.** `test_an_archive_leaves_room_on_its_own_volume`.

**Cost.** The margin is kept even on a volume that no store shares.
