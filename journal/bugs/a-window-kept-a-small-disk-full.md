# A window kept a small disk full of logs

**Found by** an independent model tester of history. It is still open.

**How it shows.** A disk of 60 MB filled before the first sealing. The operator set `retain_versions` and restarted the node, which stayed `disk_full`. With no window it frees itself by sealing, and so does a disk of 110 MB. Nothing is lost.

A model tester of fixes saw a like end in most runs of a validator with `retain_size`, whose 800 MB filled with blocks of 5 MiB. The floor rose, and the shards' logs stayed, even after a restart. That it has the same cause is a guess, and it has no test of its own.

**Cause.** The floor rises at once, but lies in each log's first segment. Sealing starts at the floor, above the shards' bases, so no horizon can rise until there are new bases. Those are written only for long logs.

**Failed attempt.** Logs counted as long once they exceeded the free space. The disk stayed full, with a hundred versions sealed in the room that the reserve had left.

A trace of the case with large blocks showed new bases refused for lack of room, and nothing trying them again once some was free. Retrying then is untried.

**Test.** `Retention.AWindowThatIsSetOnADiskFullOfLogsFreesIt` is expected to fail. It frees the disk without the window.
